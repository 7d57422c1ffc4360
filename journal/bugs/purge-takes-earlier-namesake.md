# A purge destroyed an earlier table of the name

**Found by** a model tester of tables and names. One transaction rebuilt, renamed and dropped a table. A purge of its last name then took an earlier table. So did the purge of a table that its own transaction had made and dropped.

**Cause.** A generation that one write both begins and ends leaves nothing, not even its name.

**Fix.** From version 4, the generation before it takes that name. If there is none, the write's events show that the name's last table was its own, and the purge has nothing to do.

**Test.** `PastNamesTest`: `aRebuiltTableIsDroppedUnderTheNameThatItsTransactionGaveIt` and the next.
