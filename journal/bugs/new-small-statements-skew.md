# A small statement committed on rows of another table that had changed

**Found by** the model testers of the core and of the clients.

**How it showed.** Two clients repeated `UPDATE a SET v = (SELECT v FROM b WHERE k = 2) + 1 WHERE k = 1` and its mirror image.
About 80 of 300 stored a value that no order gives.

**Cause.** The commit checked only the shards that the statement had read in its own table.

**Fix.** `SideReads` notes the shards looked up in other tables, and the commit goes inside an `IfUnchanged`. The statement runs
again if one has changed, also when it holds its own table's lock.

**Test.** `SmallWritesTest.aSmallStatementRunsAgainIfARowThatItReadInAnotherTable...`, seen to fail first. Both finds pass on real
processes.

**Cost.** One that reads a row which changes without a pause can get 55000 after `max_wait`. One that scans, or looks up more than
64 keys elsewhere, has snapshot isolation as before, which the manual now says. Format 2 has the command `IfUnchanged`.
