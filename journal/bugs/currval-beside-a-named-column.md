# A default that calls currval saved another row's number if the INSERT drew it

**Found by** a model tester of the core, reading an earlier fix. With `ref DEFAULT currval('s')`, every row of `INSERT INTO t (id) SELECT nextval('s') ...` got its batch's last number. The other way round, `INSERT INTO t (ref) VALUES (currval('t_id_seq'))` saved the row before's.

**Cause.** The plan computed a batch of the named values, and the writer the defaults afterwards.

**Fix.** Where one may read what the other draws, the plan computes those defaults too, a row at a time and in PostgreSQL's order (`SharedNumbers`).

**Tests.** `DefaultsOfWritesTest.aDefaultReadsTheNumberThatItsStatementDrewForTheSameRow` and `oneRowIsComputedInTheOrderOfItsTablesColumns`.

**Cost.** Such a statement takes an entry of the catalog's log for each row, unless its sequence has a `CACHE`. In one row of `VALUES`, `lastval()` after a serial column gives that row's own number, as in PostgreSQL.

**Left.** An `UPSERT` computes defaults only for the rows that prove to be new, which a large one learns long after its plan has run (`soDoesTheDefaultOfAnUpsert`).
