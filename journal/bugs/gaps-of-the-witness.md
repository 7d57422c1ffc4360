# Three gaps in restarting beside a dead member

A review found these before the witness was released. `MemoryModel` has no recovery and no change of voters, and its start is one step, so it could not.

| Gap | How a delta could be lost | Fix | Test |
| --- | --- | --- | --- |
| Enlisting for a recovery erased a member's memory, but not a mark that it had left with another. Nor did it close the way for one of two voters | The member goes on with one that the recovery gives up, and the recovered log later replaces what they acknowledged | An enlisted member takes neither way, even if its folder is empty | `RestartBesideDeadTest`, `TwoVotersTest` |
| During a change of voters, a new run was announced once the untold were no majority of one half | The change ends with the other half, where an untold member vouches for an earlier run | They must be no majority of either | `VouchingTest` |
| Ratis answers before the file of its vote can be watched, so a vote in that instant left no mark | After a restart on an old disk the member votes twice in one term | The term is also noted before a vote is sent, and once the file is watched | `RestartBesideDeadTest` |

Random kills, clean stops, cuts, old disks and changes of memory among real members then found a fourth, which lost no delta. Ratis closes a member that has lost its vote.
If no leader was there to call it a spare, its process ended as if it had been removed, and the two voters lacked its answer and its vote. It now goes to its gate (`TwoVotersTest`).
