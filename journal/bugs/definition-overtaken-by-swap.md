# A retention policy went to the table that had just lost the name

**Found by** `ReshapingTest`. `ALTER TABLE t SET (retain_history = ...)` committed just after a swap of names, and deleted the history of the table that was no longer `t`. A new view could likewise read the other table, and a policy or a truncation could reach one that had just been dropped.

**Cause.** Names were resolved again after a wait for a table or a name. A definition that takes no table, and whose entry came just after the swap's commit, had not waited for either.

**Fix.** After its entry, a statement looks whether any table that it now locks was renamed or dropped since it found it. If so, it takes the definition back and begins again (`OwnDefinitions`).

**Test.** `TableIdentityTest.aDefinitionThatASwapOvertakesGoesToTheTableThatNowHasTheName` and `aDefinitionThatADropOvertakesSparesTheDroppedTablesHistory`.
