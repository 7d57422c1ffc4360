# read_delta() named a delta that its transaction had not read at

**Found by** the model tester of the clients.

**How it showed.** Beside an inserter, `SELECT count(*) FROM t; CREATE TAG x FOR TABLE t; SELECT read_delta()` gave a later delta than that of the count. So did a cursor
for `SELECT read_delta()` that was declared before its transaction's first read and fetched after it.

**Cause.** The fix for a [closing question](new-closing-delta-is-the-previous.md) answered with the latest delta unless the transaction held a write. A cursor looked for
its transaction's delta only when it was declared.

**Fix.** Both give the transaction's delta if it has one.

**Test.** `DefinitionsTest.aClosingReadDelta...` and `soIsThatOfACursor...`, seen to fail first. The find passes on real processes.

**Cost.** None.
