# Starting the catalog with one of five members absent

This way is now [off by default](bugs/four-of-five-loses-a-delta.md).

After a power cut from which one member did not return, nothing served until an operator ran `cluster recover`: 27 to 35 s once they had noticed. The gate needed
every member, because the absent one may be only paused, and hold a vote or an acknowledgement that a member with an old disk has forgotten.

## Options

| Option | Result |
| --- | --- |
| Four replies, the best log and the highest term | Unsafe. The model loses an entry in 15 steps: the absent leader adds one new acknowledgement to the forgotten one |
| Every vote and acknowledgement carries all members' incarnations, and stale ones are not counted | The known answer, but Ratis counts, and cannot take an acknowledgement back |
| Those who answer shun the absent member until it has restarted | Needs a stored list with its own ways to be forgotten. On paper a member that passed by another way undid it |
| Those who answer store a promise to refuse earlier terms | The promised term leaks into Raft through a member that passes behind a leader, and the next fence picks the same one |
| Jump to a random, much later term | The absent candidate's term may be the later of the two |
| Raise the terms by one large gap | Our first design. The absent member may be a gap ahead already, from a fence that reached only it. The model gives two leaders in a term in 23 steps |
| **Level four members at the highest term, and raise them by a gap twice** | Chosen. It needs no new stored state, and raising a term is safe in Raft at any time |

A running member's term is raised by a request for its vote from a candidate with no log, so nothing reaches into Ratis. A member at its gate rewrites its vote file.

## The model

`GateModel` has five members that agree on one entry. It was written before the gate, and shares the fence's arithmetic with it.

| Design | Elections, restarts, old disks | States | Result |
| --- | --- | --: | --- |
| As built | 2, 1, 1 | 186,612 | Holds. This is the run in the test suite |
| As built | 3, 1, 1 | 3,468,992 | Holds |
| As built | 2, 2, 2, the old disks one after the other | 40,229,933 | Holds, in 153 s |
| No fence; three replies; logs read before the terms rise; keeps its own log | 2, 1, 1 | Under 190,000 each | Each loses an entry |
| One jump; a raised term that is not stored | 2, 2, 2 | 220,522; 1,767,163 | Two leaders; a lost entry |
| No levelling round | 2, 2, 2 | 24,516,637 | Holds, wrongly reassuring. With three restarts a scripted run gives two leaders |
| Two old disks at once | 2, 2, 2 | 45,701,319 | Loses an entry. With every member answering it holds |

The run without levelling shows what the bounds are worth: that bug needs three restarts, which the search cannot reach. So the argument in `docs/start-gate.md` carries the
general case. The model also leaves out changes of voters, and takes the other two ways through as single steps.

## What it costs

Two old disks and an absent member are a majority of faults, and the gate used to wait that out. Now it can start without a delta that only those three had. It cannot know, unless the
disks are empty. So it gives the fifth member 3 s, and a node that has seen the delta still stops.

A recovery used to rely on the gate's need for every member: the one with the recovered log could die, and nobody would go on without it. A member that a recovery has counted
on now notes that on its disk, and takes no part in a fence until it has passed its gate.

## On real processes

`torture --case power-cuts` gives each node an ext4 image, and sets it back to what had reached the device. Shutting the file system down by its `ioctl` would be quicker, but a mistake in the path
would shut down the machine's own. A copy of the image is safe, and is repeated if the device was written meanwhile.

Two runs, of 2 and 8 minutes, broke no promise. Eleven or twelve nodes and the clients shared four cores of a machine whose load was 100 to 150, so the times are upper bounds. They count from the start of the processes.

| Fault | Writes were back after |
| --- | --- |
| All nodes cut; one member stays away, and another has an old disk | 16.6, 26.5, 28.5 and 31.0 s |
| The same, in three later runs with no other work on those cores | 15.3, 15.7 and 15.7 s |
| Two members cut beside a paused leader, one with an old disk | 13.0, 13.2, 13.6 and 24.7 s |
| The leader cut beside a dead member | 0.3 to 0.6 s |
