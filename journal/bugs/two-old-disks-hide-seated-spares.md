# Two old disks hid that spares had taken votes

**Found by** a model that fixed [the case of one disk](old-disk-hides-seated-spares.md). Spares replaced two of three members, and two of the first three then came back from older disks. Those three started the old catalog.
`SparesTest` showed worse: if that catalog used a term of the true one again and got further in it, both spares dropped their logs, and the acknowledged deltas were gone.

**Cause.** Only the spares' logs knew of the exchanges, and no gate waited for a spare. A spare compared only terms and indexes, which the old catalog uses again.

**First fix, which was not enough.** Gateways and engine nodes stored where they last saw the spares change, and a gate waited for the spares only if such a node said so, or a voter was empty.
With those nodes down or on new disks, the three still started, and acknowledged another write under a used delta number.

**Fix.** With no leader, a gate waits for every spare, as for every member. Both special cases are gone from it. `cluster recover` counts a silent spare as one that may have committed.

| Cheaper rule, each a planted bug of `VotersModel` | What breaks it |
| --- | --- |
| Wait only if a voter is empty | Two old disks |
| Wait only if no voter still runs | A voter that was paused while it lost its vote |
| Do without one spare | One exchange, and a commit on that spare and a disk that then goes back |
| Wait only for those whom a log lists | Members that were added after the disks were copied |

Two guards stay, for when the spares answer with empty disks. A node that saw the exchange refuses the old catalog. A member keeps its log if the catalog's lineage left its own before its snapshot.

**What no rule can see.** Members that were added by hand, if the first members' disks and their copies of `cluster.yaml` are all older, and nobody who knew runs. Every byte that the gates can reach is then that of a cluster which never grew.

**Test.** `GateModelTest.oldDisksHideNoChangeOfVoters`, `SparesTest.oldDisksThatHideTwoExchangesCostNoDelta` and those after it.

**Cost.** After a majority has stopped, a dead spare means a wait for it or for `cluster recover`. A member that a spare replaced is such a spare until it is removed.
