# A COPY of some columns was refused for a few large rows

**Found by** the model tester of the clients.

**How it showed.** With `memory_mb: 512`, a COPY of two columns for 60 rows of 3 MB got 53200. With 5,000 more keys it worked.

**Cause.** Up to 4,096 rows, the old rows are looked up all at once, whatever their size.

**Fix.** If that lookup finds no memory, the statement goes on as a large one does, a shard's keys at a time.

**Test.** `PartialChangesTest.aFewRowsThatAreTooLarge...`, seen to fail first. The find passes on real processes.

**Cost.** None.
