# A default that calls currval saved another row's number if the INSERT drew it

**Found by** a model tester of the core, reading an earlier fix. With `ref DEFAULT currval('s')`, every row of `INSERT INTO t (id) SELECT nextval('s') ...` got its batch's last number. The other way round, `INSERT INTO t (ref) VALUES (currval('t_id_seq'))` saved the row before's.

**Cause.** The plan computed a batch of the named values, and the writer the defaults afterwards.

**Fix.** Where one may read what the other draws, the plan computes those defaults too, a row at a time and in PostgreSQL's order (`SharedNumbers`).

**Tests.** `DefaultsOfWritesTest.aDefaultReadsTheNumberThatItsStatementDrewForTheSameRow` and `oneRowIsComputedInTheOrderOfItsTablesColumns`.

**Cost.** Such a statement takes an entry of the catalog's log for each row, unless its sequence has a `CACHE`. In one row of `VALUES`, `lastval()` after a serial column gives that row's own number, as in PostgreSQL.

**Left at first.** An `UPSERT` computes defaults only for the rows that prove to be new, which a large one learns long after its plan has run (`soDoesTheDefaultOfAnUpsert`).

A model tester of SQL then found four more, which were expected failures in the same class: a number that a subquery, `WITH` query or view draws; several rows that read `currval` while a default draws; `RETURNING`; and a column that is added beside a drawn one.
Drawing a row at a time in the second case made it right, but was taken out again. The binder does not know which sequence a call means, so 5,000 rows with a parent's `currval` took 5,002 entries of the log in place of 4.

All five have since been fixed or refused, and none of those tests is expected to fail.
