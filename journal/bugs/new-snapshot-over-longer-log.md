# A snapshot over a longer log lost deltas

**Found by** the model tester of the core, in two ways, on real processes. A leader A is cut off with 60 uncommitted entries. The others go on and purge a table, so they take a snapshot
that ends within A's stale entries, and A installs it.

- A and B commit more while C is away. Kill all, and wipe B. The cluster came back without those deltas.
- With five members, E was cut off together with A. A is elected before its next snapshot. It offered E the stale entry, which matched, so E applied entries that never committed, and later led with them.

A third way was found by reading Ratis. If the longer log matches the snapshot, the member never confirms the entries that it already had.

**Cause.** Ratis keeps a log that reaches beyond an installed snapshot, whether or not it matches, and prefers it to the snapshot. `LogFiles` rightly reads nothing after an overruled entry.
Ratis also sets its count of what is on the disk back to the snapshot, and skips the entries that it has when they are sent again.

**Fix.** Ratis never gets a snapshot whose last index its log has (`Installs`). If the entry there is another, the log is first cut before it. That loses nothing that committed, even if the install then fails,
and Ratis discards the rest whole. If it is the same, the member confirms the snapshot without installing it, as Raft allows.

**Not taken.** Having `LogFiles` read on after the overruled entry: it cannot tell a stale entry of a later term from a right one.

**Wrong guess.** The first test of the conflicting case only sent more entries, and passed.

**Tests.** Both cases of `AcknowledgementTest.aMemberTakesTheEntriesAfterASnapshotThatItsLogGoesBeyond`, seen to fail, and `RatisFolderTest.aSegmentThatIsMadeAgainAfterACutSurvivesAPowerLoss`.

**Rerun.** Both finds exit 0.

**Cost.** None.
