# `RESTORE` past a rebuild changed rows that nobody had touched

**Found by** a model tester of schema changes. A column added since lost the value that the old rows had got, for today's default or NULL. Without a rebuild they kept it.

**Cause.** That value counted as unset only if the column had no default, and its type had only been widened.

**Fix.** It always counts, cast to today's type.

**Test.** `DefinitionEdgesTest.aRestorePastARebuildLeavesTheFirstValuesOfNewerColumns`.

**Cost.** None.
