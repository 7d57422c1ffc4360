# An unnamed statement that raced with ALTER TABLE got 0A000

**Found by** a model tester, as a lead.

**How it showed.** `SELECT * FROM t WHERE n = $1`, never prepared by name, now and then got "cached plan must not change result type" while a column
was being added.

**Cause.** Parse and Describe gave the columns of one delta, and Execute read at a later one. PostgreSQL holds a lock from the one to the other, and
readers here take none.

**Fix.** The description of an unnamed statement's portal waits for the next message. If that is its Execute, the statement is planned again where
need be, and the client is told of the columns that the result really has. Reading at Parse's delta was not taken: it cannot serve `RETURNING`, and
is stale unless Execute had already arrived.

The first fix missed `DECLARE`, `COPY` and `EXPLAIN`, as a second model tester found. Nobody is told of their inner query's columns, so those may now always change
(`aCursorIsDeclared...`, seen to fail first).

**What that left.** A client that had been sent a description before its Execute got 0A000. PostgreSQL 18 was run on twelve such cases. If the transaction ends
in between, it gives 0A000 too. Within one it has the `ALTER TABLE` wait, and answers with the described columns.
[A later fix](query-refused-after-its-description.md) covers queries under snapshot isolation.

**Two attempts failed, and were undone.** The first read the latest delta under the described columns, if columns had only been added or renamed. A model tester lost updates with it at once: a
name had passed to another column, or an added one had been filled, and the transaction wrote back old values without 40001. The second kept them only if columns were added and no row had changed since.
Still `SELECT *, read_delta()` lacked a column that this delta has, and a `RETURNING *` lacked one of a table that had been made anew.

**Test.** `DefinitionsTest.anUnnamedStatementIsAnswered...` was expected to fail, and did; it now also checks the columns, and `RETURNING`.
`ProtocolTest.aPortalsDescription...` guards the order of the replies. On real processes, psycopg reads beside a stream of `ALTER TABLE` with no error.
`DescribedColumnsTest.aNameMeans...`, `noValueThatHasBeenWritten...` and `aStarNeverLacks...` were seen to fail on those attempts.

**Cost.** None.
