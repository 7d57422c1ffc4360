# Which limits are bugs

Many faults had been written down as limits, or as leads that nobody had tried. Models looked at each again.

## Fixed

| Fault | |
| --- | --- |
| Four of five members start without a delta | [Entry](bugs/four-of-five-loses-a-delta.md) |
| Readers see a commit that is in one zone | [Entry](bugs/commit-shown-in-one-zone.md) |
| `CHECK TABLE` skips a silent node | [Entry](bugs/check-table-skips-silent-node.md) |
| Purged rows stay in the log after a snapshot's install | [Entry](bugs/dropped-purge-stops-erasure.md) |
| Cut-off gateways miss what a new one revokes, though an engine node could tell them | [Entry](bugs/new-gateway-unknown-to-cut-off-ones.md) |
| A recovery does not see that a silent node has deleted cold files | [Entry](bugs/one-node-knew-of-deleted-cold-files.md) |
| Archiving on one engine's word loses the right history, though its copy returns | [Entry](bugs/right-history-lost-with-its-copy.md) |
| A faulty copy's cached answers outlive it | [Entry](bugs/cached-answer-outlives-its-copy.md) |
| Long rows that no budget counts end a node | [Entry](bugs/lookups-of-long-rows-end-a-node.md) |
| Ratis raises its term outside the lock of its votes | [Entry](bugs/vote-given-twice-in-a-term.md) |
| A cursor outlives a view that is dropped and made again | Version 4 uses no id twice: `RightsTest.aReadOfADroppedViewStopsThoughItsNameIsGrantedAgain` |
| A restore uses delta numbers again | [Entry](bugs/restore-reuses-delta-numbers.md) |
| Wide sequences repeat after a restore or a failover | [Entry](bugs/sequence-repeats-after-restore-or-failover.md) |
| A backup succeeds on a damaged chain | [Entry](bugs/increment-follows-damage.md) |
| A recovered primary loses its fence | [Entry](bugs/recovery-loses-fence.md) |
| A truncation stops a standby | [Entry](limits-of-copies.md#fixed) |
| `load --watch` saves half of a file that it saw growing | [Entry](bugs/watch-saves-half-a-file.md) |
| `load` reads thousands as fractions, though other values show the doubt | [Entry](bugs/load-thousands-beside-whole-numbers.md) |
| A snapshot takes over a real server's rows from an original that has run since, or a running node serves a snapshot's rows | [Entry](bugs/snapshot-takes-over-idle-original.md) |
| A connection's inbox is read off its event loop | [Entry](bugs/inbox-read-off-its-loop.md) |
| Reads wait for an election after an entry that is no commit | [Entry](bugs/reads-wait-for-an-election.md) |
| Without a majority, a past time cannot be read | [Entry](bugs/past-time-needs-a-majority.md) |
| A table's stages are never released if a second zone lacks its engines | [Entry](bugs/second-zone-without-the-tables-engines.md) |
| The state grows with each election | [Entry](bugs/state-grows-with-elections.md) |
| No shard moves off a full node | [Entry](bugs/no-shard-leaves-a-full-node.md) |
| Queries queue behind one that waits for a move of history | [Entry](bugs/queries-queue-behind-a-move.md) |
| The versions of one long row get 53200 on a small node | [Entry](bugs/versions-of-one-key-outgrow-a-node.md) |
| A list of keys holds all the long rows that follow short ones | [Entry](bugs/list-of-keys-fills-a-heap.md) |
| A standby that is promoted far behind has a narrow sequence behind its rows | [Entry](bugs/lagging-standby-sequence-behind-rows.md) |
| A node that starts takes a snapshot's delta for its own | [Entry](bugs/starting-node-takes-snapshots-delta.md) |
| Two old disks hide that spares have taken votes | [Entry](bugs/two-old-disks-hide-seated-spares.md) |
| Damage that lengthens a log's last record passes for a torn write | [Entry](bugs/lengthened-record-passes-for-torn.md) |
| A former gateway's late request spoils a committed stage | [Entry](bugs/late-settlement-spoils-a-stage.md) |

## Open, with a test that is expected to fail

| Fault | What was tried | Test |
| --- | --- | --- |
| Without a majority, one dead gateway ends reads of named deltas | [Passing over it](old-deltas-without-a-majority.md#with-a-dead-gateway) served a dropped view | `NoMajorityTest` |
| A purge frees nothing while a member that keeps its vote is down | [Freeing it](space-while-a-member-is-down.md) leaves that member's folder unfit for a recovery | `FullNodeTest` |
| A statement gets 0A000 if its table is altered after its description | A query under snapshot isolation now reads its Parse's delta. The rest needs a lock for each Parse, which was not tried | `DescribedColumnsTest` |
| `load --watch` saves half of a file that it never saw growing | [It looks like a finished one](limits-of-copies.md) | `IntakeTest` |
| A snapshot takes over the rows of an original that has not run since | [It looks like the original](limits-of-copies.md) | `CopiedClusterTest` |

[The guarantees are compared](guarantees-compared.md) with those of format 2.

A cluster that is still at version 3 can show a commit that is in one zone, counts on a full engine node in `could_lose`, and forgets an unconfirmed fence if the node that sent it dies.
Its older nodes could not read what the fixes send. That has no test.

## No fix is possible

In each, two runs look the same to those who must decide, and a promise demands opposite acts.

| Limit | The other run |
| --- | --- |
| Of three members, one dies and [soon after](restart-beside-a-dead-member.md) one loses power, and commits stop | The restarted disk is old, and only the dead member has a delta |
| The first members start an old catalog if old disks hide that spares took votes, and nobody who saw that runs | An ordinary restart, with dead spares |
| Gateways that are cut off, with every engine node that they reach, serve what a new gateway has revoked | The catalog is down, and they must serve. From its own side they are dead, and must be replaceable |
| A recovery keeps changes that never committed | They were acknowledged, and all who knew are lost |
| A recovery loses deltas, revokes and purges that only lost members had, and misses deletions that only silent nodes know of | They never happened |
| Engines that disagree with no majority of families are not repaired | The other family is the wrong one |
| Reads by time follow clocks that all step alike, or most of which step while all members are down or drift slowly; or a backup of format 2, which has no doubts | The clocks were corrected; the other clock was the wrong one; the stamps were never in doubt |
| After most clocks step and step back, the times between get 55000 for good | The first step was the correction, and the second the fault |
| A write commits after its label was found absent | [It is a retry](bugs/20-label-found-absent.md), which must commit |
| Writes stop while one of two zones is away | The zone that is left is lost next |
| A table in `row,memory,column` is not archived while `column` is down | The two that share their code share a bug |
| `load` reads `1.250` as a fraction, where nothing else shows thousands | The same bytes were written by PostgreSQL |

[The limits of backups and standbys](limits-of-copies.md#no-fix-is-possible) argues the same for deltas that a forced promotion loses, a client that lists both sites, narrow sequences,
jumps that meet, a table that is purged before it is copied, and a copied cluster's cold history. A view [must read the rows that it hides](bugs/22-errors-show-hidden-rows.md), so its time and memory depend on them.

Nor can code bring back data whose every copy is gone, as [beyond the stated bounds](../docs/guarantees.md#limits), or answer for a shard before any of its copies has caught up from an old disk.

These ways round were weighed, and each breaks another promise:

| Way | What it breaks |
| --- | --- |
| A new gateway revokes nothing until an old one has heard of it | If the old ones are dead, no right can be revoked. Removing them first brings the limit back |
| A recovery drops the end of the log that no node confirms | A commit is acknowledged before engine nodes hear of it, so that loses a delta which a member still has |
| A recovery drops what too few members have for it to have committed | A member's disk may be old. And with three members, the one that is left and the lost one are always enough |
| `REVOKE` and `PURGE` wait for every member | A follower's failure must cost nothing |
| A recovery needs every engine node | A machine that is lost with a member and an engine node could never be recovered from |
| A step that every clock takes is doubted too | Reads by time are promised after one, and every suspended laptop would lose them |
| Nothing is archived while the second copy is down | [One dead node would stop archiving](bugs/48-archive-needs-both-copies.md), and if it never returns its history is gone anyway |

## Leads that do not hold

| Lead | Why not |
| --- | --- |
| A wrong copy is archived while the right one is away for good, and the right history is lost | It was only on the lost node, so it is lost without any archiving too. So is that of a node which returns only after its copies were made again |
| `RESTRICT` lets a row go where PostgreSQL may refuse | PostgreSQL goes by the order in which it has stored the parents, so the same rows give either result. [Ours is its result](bugs/cascade-passes-restrict.md) for rows stored in key order |
| Two releases misread each other's packed rows or beacons | The code of neither layout has changed since format 3 |
| Heaps grow with the indexes of cold files | That cache is bounded, and drops a deleted file's index: `PeriodsTest.theIndexesOfFilesAreKeptOnlyUntilTheirRangeIsRewritten` |
| Undoing lost deltas, or many rebuilds, hold long rows without bound | The first takes one copy at a time, before the node serves. The number of rebuilds follows the heap (`HostSettings`) |
| A process takes more than `memory_mb` | That sizes the heap and the rows, as documented. In a container a node sizes itself without it |
| Commits nearly stop on disks of 12 operations a second | A sync then takes 0.8 s. The guarantees have always given that cost, and no answer was wrong |
| One operation on a long number cannot be interrupted | The digits are bounded, and such queries [ended within 0.5 s of their timeout](bugs/new-long-numbers-freeze-gateway.md) |
| The fault test misses a real server that falls behind | None is promised to keep pace, and [one that is stuck fails it](bugs/new-altered-table-starves-slow-engine.md) |
| A restore fails on an oversized file of deltas | `LargeRestoreTest.soIsAFileOfDeltasThatOutgrowsAMessage` |
| A member fails if its disk fills while Ratis starts | `FullAtStartTest`, and [a real member](bugs/new-nearly-full-disk-ends-member.md) |
| `FOR SYSTEM_TIME ALL` gets 72000 once it has given 1 MB | It reads deltas below the new floor, such reads are promised 72000, and a truncation waits for none. Going on would mix two floors: `HistoryReadTest` |
| `changes()` after a swap of names compares only the present table | It is documented to use today's name, and gives exactly that table's changes |
| `await_applied` does not ask a node again that gets a new copy | That is the same as a copy which is placed just after it returns |
| `damaged_cold_files` misses a rebuilt table's earlier files | It sums all generations |
| Backups and scratch files are not encrypted, and a standby has its primary's secret | Those are missing features |

## Not settled

No test shows these, and nothing proves them gone.

| Lead | What is known |
| --- | --- |
| All reads stalled for 1 to 3 s beside large deltas, in one run of a benchmark | Not looked for again. Its disk was throttled in some such runs |
| Two fault tests failed at a load average near 275 | Their seeds fix the faults but not the timing. Both run with a new seed in every CI |
| A memory node with a heap of 188 MB ran out of it | It ran 12 rebuilds at once, and would now run one large and two small. The same seed then passed 30 minutes. Lookups of long rows could also do that, and are fixed |
| A record check with seed 77123 met a second undocumented SQLSTATE | Its record and the code were not kept. Three later runs with that seed met none but 53100, which is now documented; the last judged 7,764 errors |
| An analytic node stopped once on "Bad file descriptor" for a file that it had open, at a load average of 340 | Something else may have closed that number. The code's own calls of `close` were read, and look right. Under `strace`, no `close` failed in seven minutes of kills, partitions and resets on nine nodes. The tester's harness is not ruled out |
| A gateway's reads stalled for 3.5 s after its link to the leader was cut, where two are promised | Seen once, at a load average of 430 |
