# A write that was resumed in the middle of its COMMIT could not commit

**Found by** a model tester of clients' records. A gateway was killed just before it sent the commit of a write with a partial `UPSERT`. The resumed `COMMIT` got 55000 after `max_wait`, with every engine node up. So did any further statement.

**Cause.** Every owner staged its settled rows in one stream, so the first one's rows kept the stage from matching the second one's manifests. A sealed stage also took no more statements.

**Fix.** Resuming a write that may have been settled discards all earlier streams of settled rows, and takes a new one (`Resumption`). The catalog records that before any node hears of it, so no commit can count the discarded rows.
A sealed stage takes the chunks of a statement that the catalog has open. It still takes no new part.

**Test.** `ResumedWritesTest.aWriteIsResumedInTheMiddleOfItsCommit`.

**Cost.** One more entry for such a `resume_write()`. Nodes of format 3 know only the one stream, so the discards begin with `cluster upgrade`.

**Replaced.** A write was still rolled back if it was resumed while its first `COMMIT` had a stream of merged rows open, which the catalog could not tell from a statement's.
[One definition of the final rows](../final-rows.md) ended that, and the extra entry.
