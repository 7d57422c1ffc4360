# ON CONFLICT DO UPDATE dropped a repeated key without an error

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** A second row for an updated key was lost if the WHERE left it out. PostgreSQL gives 21000.

**Cause.** The plan filtered before the gateway looked for repeats.

**Fix.** The plan marks the rows to write, and `TableWriter.claimOnce` sees every key.

**Test.** The last part of `agreement.sql` in `AgreementTest`, seen to fail first. `conflict-twice-with-where` passes on real
processes.

**Cost.** None.
