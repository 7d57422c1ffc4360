# Restarting a catalog member while another is dead

With one of three members dead, a restart of either other stopped every commit and every read of the latest delta until the dead one returned: 82 s in a trial, and without end in general.
The gate assumes that a disk may be old, and then only the dead member might have a delta. `docs/start-gate.md` has the rules that came of this.

| Option | Result |
| --- | --- |
| Trust a disk that passes its checks, as etcd does | Bets acknowledged deltas. [That went wrong once](bugs/four-of-five-loses-a-delta.md) |
| A mark in memory of the same boot, alone | Unsafe. The member runs in another container or on another machine, and comes back to the first with the old folder: folder and mark agree. `NEEDS_NO_VOUCHER` |
| **That mark, and a running member's word that no run came later** | Chosen. Covers crashes and upgrades from the moment of the death |
| A clean stop, recorded by every other member | Unsafe. One hands the mark back, and later the other, who was away meanwhile. `PARTS_FROM_BOTH` |
| The same with one member, and the memory kept | Unsafe in the same way. `KEEPS_WHAT_IT_LEFT` |
| **A clean stop, recorded only by those who need the member, and the memory erased** | Chosen. Covers reboots and containers |
| **Take the dead member's vote** | Chosen, but only after two minutes. Covers any disk, and frees purged tables |
| Ask the engine nodes after a power cut | Bets that no old disk hides a commit of which none of them heard. Not built |

The names in capitals are planted bugs of `MemoryModel`.

Writes were back 4.0 and 5.9 s after the start on a small cluster, where the old code had none in 15 s, and 7 to 24 s after it under the fault test's workload. All of that was on cores with five to ten times too much work, and
a third of it is the JVM's start. It has not been timed on a quiet machine.

## What we had wrong at first

- **That the mark must match the member's own disk.** A leader counts a follower's acknowledgement before its own write, so a kill can leave its disk behind its mark. Any log that reaches the mark will do,
  which also lets an emptied disk start from the survivor.
- **That members could vouch from their own marks,** so that two of three could start after all had been killed. But two that a recovery gave up would then start the old catalog. So a voucher must have kept running.
- **That a starting member could tell the others its run.** A message may come late, or twice. So it only tells them to forget, and they ask.
- **That it could tell them itself.** Behind a leader it may not reach the third member, who would go on vouching. The others pass the news on.

## Why the vote goes only after two minutes

Two voters are weaker than three in one run: the absent member comes back just as one of the two fails. Three would go on, and two cannot. A partition that moves from one member to another does exactly that, and so does
a rolling reboot that waits for the wrong thing. No rule avoids it, as the survivor's disk is trusted only because the other two cannot commit without it. So the witness covers the first minutes, in which a return is likely, and
the demotion the hours after. A returning member is not ready until it votes.

The gate's wait for silent spares seemed to undo all this, since the demoted member is one. But any change of two voters needs both, so one that has kept running knows of it. `VotersModel` shows that two which both stopped do not.

Only three become two. Five survive a death and a restart already, and going back up would need the catalog to remember how many voters it should have. The only member of a second zone keeps its vote, or commits would be acknowledged in one zone.

## What is left

- A member that loses power within two minutes of the death, or that was rebooting when the other died, waits.
- Memory that goes back. A running member that is set back with its machine's memory has never been noticed. A stopped one is noticed by its run's number, unless the two others are away in turn (`CLONED_MEMORY_AND_ANOTHER_VOUCHER`).
- A member that a recovery gave up, but which still runs, can now let a second one back in. It could always have gone on with a second that also ran.

## `cluster recover`

For a machine that is off, a plan and its run waited three times 5 s for the member, and three times 15 s for its engine nodes. The run now waits only for the plan's members, and a member's machine on which nothing answers or refuses in 3 s counts as off.
By those timers that is 19 s in place of 60. With killed processes, which refuse at once, a local cluster took 20 s in place of 24, its restart included.
