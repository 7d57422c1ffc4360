# A statement that read by a key's first column starved

**Found by** the model tester of the clients.

**How it showed.** Beside 90 one-row writes a second to other invoices, `UPSERT INTO inv SELECT 7, sum(amount) FROM lines WHERE invoice = 7` ran again
for 30 s and got 55000. Format 1 ran it at once.

**Cause.** The fix for [skew](new-skew-through-prefix-and-index.md) checks at the commit every shard that such a read asked, which is all 64. So any write to `lines` made it lose.

**Fix.** After two losses under its own lock, it also holds the tables that it read, by a brief write that ends within a second. Their small writers wait. It never waits for
that hold, so two such statements cannot deadlock, and the check at the commit stays. Dropping the check after some losses was not taken, since the skew would return just where it is likeliest.

**Test.** `SmallWritesTest.oneThatKeepsLosing...`, seen to fail first. The find passes on real processes.

**Cost.** That wait, which a user who may only read the table can cause. Format 2 has the command `HoldTables`.
