# Prepared statements refused a new enum label

**Found by** a model tester of rights.

**How it showed.** A parameter got 22P02, and a result 0A000.

**Cause.** A statement kept its types with their old labels, and compared results by them.

**Fix.** Results are compared without labels, and parameters take the enum's present ones.

**Test.** `PreparedEnumsTest`, seen to fail first.

**Cost.** A run whose parameter is a label newer than its statement waits once more for the catalog.
