# A query got 0A000 if its table was altered between its Parse and its Execute

**Found by** a model tester, as a lead.

**How it showed.** Within one transaction PostgreSQL answers with the described columns.

**Cause.** The transaction's delta was fixed only at the Execute. Under `REPEATABLE READ` PostgreSQL fixes its snapshot at the Parse.

**Fix.** A query that would be refused fixes the delta that was the latest at its Parse, if nothing has run since on its connection and the transaction is the same. Rows, columns and `read_delta()` then agree, unlike in [two earlier attempts](new-unnamed-statement-races-alter.md), and a later change to that table gets 40001.

**Still open.** A change, a query under `READ COMMITTED`, and one after whose Parse anything else has run must see the latest delta, which has other columns. Only a lock for each Parse could hold the `ALTER TABLE` up.

**Test.** `DescribedColumnsTest`, in which two are expected to fail.

**Cost.** Such a read begins with its Parse, and misses what was acknowledged after that.
