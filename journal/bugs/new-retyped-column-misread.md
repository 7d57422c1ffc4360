# A column retyped in PostgreSQL was misread

**Found by** the model tester of the clients. After `bigint` became `double precision`, 1250 was served as 4653212373585231872.

**Cause.** Types were compared only when a copy was opened, which took a failed request, and without their precision. A type of the same width fails none.

**Fix.** Each read's own statement and each apply's transaction compare the full types (`Retyped`).

**Test.** `PostgresContractTest.aColumnThatIsRetypedUnderAnOpenCopyIsNeitherReadNorWritten`, seen to fail before.

**Rerun.** The find exits 0 on real processes.

**Cost.** A look at `pg_attribute` in each read, and one more query in each apply. It was not timed.
