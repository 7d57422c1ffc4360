# SQLAlchemy could not reflect a table with an index

**Found by** the model tester of the clients.

**How it showed.** `MetaData.reflect()` failed for the whole database after one CREATE INDEX.

**Cause.** `pg_index.indoption` was an array. PostgreSQL's is an `int2vector`, whose text SQLAlchemy splits at blanks.

**Fix.** It is such text, and still takes the subscripts that pgJDBC uses.

**Test.** `AgreementTest.theOptionsOfAnIndexAreNumbersBetweenBlanks`, seen to fail first. The SQLAlchemy script of `ClientsTest`
now has an index. `sqlalchemy-reflection-fails-with-index` exits 0.

**Cost.** A stored view that selects that column must be made again.
