# After an interruption, `cluster recover` advised restoring a backup

**Found by** the model tester of the operator's tools. A recovery stops the members that it keeps, and the command starts them again. If it is interrupted in between, a second run
finds no member, and said "start one that does, or restore a backup". Starting them finishes the recovery.

**Fix.** The error says so, and names a backup only for when no member has its data.

**Test.** The catalog's `RecoveryTest.aRestartThatWaitsForADeadMemberIsRecoveredWithNothingLost` checks the advice. It was run only with the fix.

**Cost.** None.
