# A recovery kept a move that never committed, and whose files were gone

**Found by** reading, as a lead, and then on real processes.

**How it showed.** A leader logs an `ARCHIVE HISTORY` and dies. The others end that epoch, so its files are swept. Stop every node, and recover from the old leader. Its state listed the deleted files,
and the engines then dropped the only copies of those versions. Reads got XX001.

**Cause.** A recovery keeps its log's uncommitted end. Only a running node, or a deleted stage, could show that it had never committed.

**Fix.** An engine node notes a table's cold ranges whenever its epoch ends, even if it has none. The recovery takes the ranges and the horizon from the latest note that lacks files which the state lists,
as it does for [a lost rewrite](08-recover-loses-kept-table.md). The versions are still in the engines, which drop only what a committed state has archived.

**What is left.** As in that bug: an operator can go ahead without any engine node, and a note is up to half a second late.

**Test.** The catalog's `RecoveryTest.aMoveThatNeverCommittedAndWhoseFilesWereSweptIsNotKept`, seen to fail with the notes ignored.

**Rerun.** On real processes, a member's folder with a move was kept while all other folders and the store were put back to before it, and a shorter move followed. After a recovery from that folder the files were missing before the fix, and four engines now give every delta.

**Cost.** One small synced file on each engine node for each move that fails.
