# A second recovery, from a folder copied before the first, left lost deltas in the engines

**Found by** the model tester of the core. An engine node that started at once stopped itself, as it held a delta that the catalog did not know.
Started after the next write, it served the lost delta in place of the new one of that number. Both showed on real processes.

**Cause.** `LostDeltas`, `RedoLog` and `KnownMembers` stored how many recoveries they had seen. The older folder knew nothing of the first, so the count was one both times.
Both recoveries also gave out the same indexes, and so the same ids of writes and of runs.

**Fix.** It is shared with [the next bug](new-recovery-keeps-uncommitted-delta.md).

- A recovery's index has a random part of 44 bits, which is its identity. The state lists its recoveries and terms (`Lineage`).
- An engine node stores the list that it applies from, and every recovery that it has followed (`AppliedLineage`). After a recovery that is new to it, it rewinds its copies
  and cuts its redo log to where the two lists part. If they part without one, it refuses to start.
- Where the second recovery keeps more than the first, copies are rewound to what both kept, and not fenced. Later deltas that no node has any more are refused.
- `KnownMembers` stores identities too. It used to refuse a healthy node that knew a member which was added between the two.
- A running node of the first recovery may have a higher index than the second. The feed now stops it, by its older stamp.
- A node of format 1 that counted a recovery which the catalog lacks refuses to start: nothing says where the two part.

**Tests.** `ReusedDeltasTest.enginesGiveUpWhatFollowedARecoveryThatTheKeptLogDoesNotKnow` reads four engines at every delta on real processes, and was seen to fail on the old code.
The catalog's `RecoveryTest.nodesCanTellASecondRecoveryFromAFolderThatWasCopiedBeforeTheFirst` was expected to fail, and now compares identities.
`aNodeThatKnewLaterMembersServesASecondRecoveryFromAnOlderFolder`, `AppliedLineageTest`, and new cases of `RedoLogTest` and `FeedTest` were run only with the fix.
The simulation's check that a settled node keeps no file under `host/` now excepts `lineage` and `archived/TABLE`.

**Cost.** Format 2 changes. The state grows by about 30 bytes for each election, and is never trimmed. Each engine node writes that list before its first apply of a term.
If the file is damaged in a cluster that was ever recovered, the node's copies are rebuilt from their peers. Write ids after a recovery have up to 14 digits.
