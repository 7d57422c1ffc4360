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

**What stays, by design.** A client that has been sent a description before its Execute, by a Flush or by describing the statement itself, still gets
0A000, as a named statement does. Its rows cannot have both the described columns and the latest delta.

**Test.** `DefinitionsTest.anUnnamedStatementIsAnswered...` was expected to fail, and did; it now also checks the columns, and `RETURNING`.
`ProtocolTest.aPortalsDescription...` guards the order of the replies. On real processes, psycopg reads beside a stream of `ALTER TABLE` with no error.

**Cost.** None.
