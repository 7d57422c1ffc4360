# A refused SAVEPOINT lost rows that were taken for committed

**Found by** a model tester of drivers and ORMs.

**How it showed.** With psqlODBC's defaults, an insert and a commit gave no error and saved nothing. With pgJDBC's autosave, five rows were accepted and
one was saved. A nested block of SQLAlchemy or Django lost the outer block's row.

**Cause.** A `SAVEPOINT` after a change was refused, and like any error that rolled the write back. The drivers ignore that error, or go back to an earlier
savepoint of the same name. `COMMIT` then answered with the tag `ROLLBACK`, which few clients read.

**Fix.** [Savepoints work anywhere](../savepoints.md), and a `COMMIT` fails if the write was lost to an error that PostgreSQL might not have given.

**A sibling,** found with psqlODBC's `UseDeclareFetch` after that fix: the driver sends `RELEASE s; SAVEPOINT s; DECLARE ... WITH HOLD` as one query. The
unsupported statement was refused while the query was parsed, so the first two never ran, and `ROLLBACK TO s` undid the statement before too. Now they run first. For the same reason a `SAVEPOINT` that fails, as for want of memory, takes all older ones with it.

**Test.** `SavepointsTest`, and `ClientsTest` with psqlODBC and SQLAlchemy.
