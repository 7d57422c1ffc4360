# `each_change()` left out the changes before a rebuild

**Found by** a model tester of tables and names. From delta 0 it listed the surviving rows as inserted by the rebuild.

**Cause.** A span across a rebuild was refused only if the table existed at its first delta. That is enough only for net changes.

**Fix.** It gets 42P01 whenever it would need an earlier generation.

**Test.** `PastNamesTest.eachChangeSinceBeforeATableWasMadeIsRefusedAcrossARebuild`.
