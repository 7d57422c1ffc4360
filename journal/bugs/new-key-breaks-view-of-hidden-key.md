# `ADD PRIMARY KEY` broke a view that names `sys_row`

**Found by** a model tester of schema changes. The view could no longer be read.

**Cause.** A view records its uses of visible columns alone.

**Fix.** The table's views are planned under the new key, and the statement gets 2BP01 if one lacks a column.

**Test.** `DefinitionEdgesTest.aViewKeepsTheHiddenKeyThatItNames`.

**Cost.** None.
