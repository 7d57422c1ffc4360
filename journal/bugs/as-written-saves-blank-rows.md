# `load --as-written` saved a blank line as a row of NULLs

**Found by** a model tester of the loader's fixes, with a file that lacked the table's SERIAL key.

**Cause.** A file that is sent unread was not watched for blank rows under that option.

**Fix.** It is watched unless such a row is meant to be one of NULLs.

**Cost.** A file with a blank line, or an empty first cell, is read cell by cell under that option too.

**Test.** `BothPathsTest.soAreTheyAsWrittenIfTheFileLacksAColumn`.
