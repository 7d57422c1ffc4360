# After a recovery, a place with an unfinished backup failed every `--incremental` run

**Found by** a model tester of the operator's tools. Each said that the backup could not resume.

**Cause.** That refusal had another SQLSTATE than the one that begins a new chain.

**Fix.** It is 72000 too.

**Test.** `AcrossRecoveryTest`.
