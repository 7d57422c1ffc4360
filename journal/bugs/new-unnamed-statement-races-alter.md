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

**A description that was sent first** still led to 0A000, and the manual was narrowed to say so. PostgreSQL 18 was then run on twelve cases. If the transaction ends
between Describe and Execute, it gives 0A000 too. Within one it has the `ALTER TABLE` wait, and answers with the described columns. So now does Isochron, without the wait:
a query keeps its plan and reads the latest delta under the old columns, and a change is planned again and returns only the described ones. Cutting a query's new result down
was not taken, since `DISTINCT *` or `EXCEPT` would then give other rows.

**That fix lost updates,** as a model tester found at once. It also kept a name that had passed to another column, and left out an added column that had been
filled, so a transaction wrote back old values without 40001. Now the new plan is tried first, and columns are kept only if some were added and no row has changed since. The statement
is then one that ran just before the `ALTER TABLE` (`aNameMeans...` and `noValueThatHasBeenWritten...`, seen to fail first; the find passes on real processes).

**Still open.** In the other cases the described columns cannot show the latest delta, and an earlier delta would miss acknowledged writes. Only a lock in the catalog for every Parse
could hold the `ALTER TABLE` up, and readers take none. So they give 0A000.
`DescribedColumnsTest.aQueryIsAnsweredThoughADescribedColumnIsDropped` is expected to fail.

**Test.** `DefinitionsTest.anUnnamedStatementIsAnswered...` was expected to fail, and did; it now also checks the columns, and `RETURNING`.
`ProtocolTest.aPortalsDescription...` guards the order of the replies. On real processes, psycopg reads beside a stream of `ALTER TABLE` with no error.
`DescribedColumnsTest.aQueryGives...` and `aChangeReturns...` were seen to fail first, and libpq gets the same from real processes.

**Cost.** None.
