# Two faults of rights on sequences

**Found by** a model tester of rights.

**How it showed.** `sys.grants` listed none. `UPDATE ... SET identity_column = DEFAULT` needed one.

**Cause.** The view left sequences out. Only `INSERT` on a table stood in for a right on its sequence.

**Fix.** The view lists each sequence on which something is granted. `UPDATE` on a table lets its identity columns take their defaults.

**Test.** `RolesTest.theRightsOnASequenceAreListed` and `anIdentityIsUpdatedWithNoRightOnItsSequence`.
