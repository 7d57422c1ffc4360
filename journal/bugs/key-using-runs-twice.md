# A key's USING ran twice

**Found by** a model tester of SQL.

**How it showed.** `ALTER id TYPE BIGINT USING nextval(...)` skipped a number for each row. The keys that were checked were not those that were
stored, so a repeated one could lose a row.

**Cause.** One pass looked for duplicates, and a second copied.

**Fix.** A volatile key is computed once, and the staged rows are counted afterwards.

**Test.** `ConversionsTest.theUsingOfAKeyRunsOnceForEachRow`.

**Cost.** The error for such a key does not say which value came twice.
