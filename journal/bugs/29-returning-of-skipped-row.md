# RETURNING failed for a row that ON CONFLICT skipped

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `ON CONFLICT DO NOTHING RETURNING 1000 / kg` gave 22012 for a skipped row.

**Cause.** The plan computed RETURNING before the gateway looked for conflicts.

**Fix.** Under ON CONFLICT it is a plan of its own, which runs over the rows that are written.

**Test.** The last part of `agreement.sql` in `AgreementTest`, seen to fail first. `returning-of-skipped-row` passes on real
processes.

**Cost.** A subquery in such a RETURNING runs once for each batch of rows.
