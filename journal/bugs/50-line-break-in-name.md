# A table with a line break in a name could not be exported (50)

**Found by** the model tester of the connectors' open leads.

**Cause.** Queries go to Calcite one token to a line, so such a name was refused in any query, though `CREATE TABLE` took it.

**Fix.** The name is handed over with Unicode escapes.

**Test.** `LoadingTest.namesMayHaveLineBreaks`, seen to fail first. `export-refuses-line-break-in-name` exits 0.

**Cost.** None.
