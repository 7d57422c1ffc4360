# A frame of one FOLLOWING bound was ignored

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `ROWS 1 FOLLOWING` gave the default frame. PostgreSQL gives 42P20.

**Cause.** The parser stores a lone FOLLOWING as the upper bound, and no lower bound was taken for no frame.

**Fix.** It is refused with 42P20.

**Test.** A line of `mistakes.sql` in `PostgresAgreementTest`, seen to fail first. `frame-of-following-alone` passes on real
processes.

**Cost.** None.
