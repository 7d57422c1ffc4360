# `export` of a view blamed a column

**Found by** the model tester of the operator's tools, as a lead. `export v v.csv` said that the column "sys_shard" does not exist.

**Cause.** It reads by shard, and a view has none.

**Fix.** It says that the name is a view's, and how to copy one with psql.

**Test.** `LoadingTest.anExportOfAViewIsRefusedAsThat`, seen to fail first. **Rerun.** A real cluster gives the new message. **Cost.** One query.
