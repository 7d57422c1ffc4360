# `export` of a view blamed a column

**Found by** the model tester of the operator's tools, as a lead. `export v v.csv` said that the column "sys_shard" does not exist.

**Cause.** It reads by shard, and a view has none.

**Fix.** It says that the name is a view's, and how to copy one with psql.

**Failed attempt.** It first asked `information_schema`, which knows only the present. The next model tester of clients found that this refused an old delta of a
dropped table whose name a view had taken. It now asks whether the name has that column at the export's delta.

**Test.** `LoadingTest.anExportOfAViewIsRefusedAsThat`, seen to fail before each of the two changes. **Rerun.** A real cluster gives the new message. **Cost.** One query.
