# `load` saved a spreadsheet's blank rows, and dropped an export's rows of NULLs

**Found by** a model tester of loads. Both ended with exit code 0.

**Cause.** A file that was sent unread relied on a NULL key to refuse a blank row. And nothing told a blank row from an exported one that is all NULL.

**Fix.** The watch on an unread file's lines takes a blank one for suspect. Under `--as-written`, a row of empty cells is kept if the file has every column and all may be NULL.

**Cost.** A file with a blank line inside quoted text is read cell by cell, if its first column is text.

**Test.** `BothPathsTest.blankRowsAreLeftOut` and `anExportsRowsOfNullsLoadBack`.
