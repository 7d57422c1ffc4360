# A column retyped by hand in PostgreSQL left its copy stuck

**Found by** the model tester of the open leads. After `ALTER ... sys_from TYPE text`, the copy was opened again and again.

**Cause.** The error, 42883, was taken for an unreachable server. Other types give other errors, and some give none.

**Fix.** Opening a copy compares every column's type with its layout, and a difference is damage. Any failed request has the copy
opened again, so no list of error codes is needed.

**Test.** A new loss in `PostgresContractTest.aCopyThatTheServerLosesAnswersNothingUntilItIsRebuilt`, which failed before.

**Cost.** One more query when a copy is opened.

**Rerun.** The find exits 0 on real processes.
