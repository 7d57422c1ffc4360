# FOR READ ONLY was a syntax error

**Found by.** A model's review of the code.

**How it showed.** `DECLARE c CURSOR FOR SELECT ... FOR READ ONLY` got 42601.

**Cause.** The parser did not know the clause.

**Fix.** It is read at the end of any query, and changes nothing.

**Test.** `WrittenMeaningTest`.
