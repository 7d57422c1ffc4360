# RESTORE took another table's tag, and a number passed for a tag

**Found by** a model that was fixing other bugs of SQL.

**How it showed.** `RESTORE TABLE a TO TAG x` ran though `x` was for `b` alone, and anyone may make such a tag. `AS OF TAG "5"`
read delta 5.

**Cause.** A tag stood only for its delta, and `AS OF TAG` was rewritten to `AS OF DELTA` with a string.

**Fix.** `RESTORE` needs a tag that is for its table (22023). A number after `TAG` gets 42704, since no tag has such a name. A
read may still use any tag, as `SET delta` does.

**Test.** `AuditTest.aTableIsNotRestoredToTheTagOfAnother` and `aNumberIsNoTag`, seen to fail first.

**Cost.** None.
