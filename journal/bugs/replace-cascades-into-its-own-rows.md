# `load --replace` deleted rows that were in its file

**Found by** a model tester of loads.

**How it showed.** A file lacked a depot but had its descendants. `ON DELETE CASCADE` took those, and the exit code was 0.

**Cause.** Unchanged rows are not sent, so the commit took them for rows that the write had no opinion of.

**Fix.** The loader names the table in the setting `replaced_table`. Its rows are then checked, and no action changes them.

**Test.** `LoadingTest.replacingATableChangesNoRowThatItsFileHas`.

**Cost.** None.
