# A repeat did not hear that its label had committed

**Found by** a model tester of SQL.

**How it showed.** One restarted a sequence again and was acknowledged. Another got 3F000, and so seemed unsaved.

**Cause.** `CREATE TABLE IF NOT EXISTS ... AS` and `DROP SEQUENCE IF EXISTS ... CASCADE` took no label when they found nothing to do. Only a list of
error classes led to a look at the label.

**Fix.** Both take the label. Every error leads to that look, except for the classes that say nothing of rows or definitions.

**Test.** `RepeatedLabelsTest`.

**Cost.** None.
