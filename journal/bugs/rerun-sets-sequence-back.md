# A statement that ran again made a sequence's numbers go back

**Found by.** Model testers of transactions and of the record of requests.

**How it showed.** `nextval` gave 8004 after an acknowledged `setval` to 9000. Concurrent `SET revision = nextval(...)` saved 6 and then 2.

**Cause.** An overtaken statement's numbers went back into its connection's cache, for any kind of statement and for good. It also kept the first try's `currval`.

**Fix.** Only an `INSERT` or `UPSERT` that draws none in a `DO UPDATE` gets its numbers again, as PostgreSQL computes offered rows once, and what it leaves ends with it. Each try begins with the same `currval`. Other overtaken statements now leave gaps.

**Test.** `SequenceOrderTest`.
