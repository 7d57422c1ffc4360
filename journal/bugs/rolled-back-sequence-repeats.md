# A rolled-back ALTER SEQUENCE made numbers come again

**Found by.** A model's review of the code.

**How it showed.** After a rolled-back `MAXVALUE 5 CYCLE` and a `nextval`, the sequence gave 2 a second time.

**Cause.** The new options moved the committed counter.

**Fix.** From format 4, new options get a copy of the counter, as a restart gets a new one. The copy would miss what others take, so they wait for the transaction as for a held table: by default they get 55P03 while its block is open.

**Test.** `SequenceOrderTest`.
