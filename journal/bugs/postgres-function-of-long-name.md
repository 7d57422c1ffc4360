# A table's function in PostgreSQL gave another table's rows

**Found by** a model tester of real servers. Two names with their schema agreed in the first 63 bytes.

**Cause.** PostgreSQL cuts a name, both where a function is made and where it is called.

**Fix.** A cut name that several living tables share is given to none, whichever nodes hold them. Each gets `sys_table_ID`.

**Test.** `RealEnginesTest.tablesWhoseNamesPostgresCutsAlikeHaveFunctionsOfTheirOwn`.
