# One statement that renumbered a tree stopped `ingest`

**Found by** a model tester of clients, with `UPDATE a SET id = id + 100` at a real Debezium's source.

**Cause.** The source cascades at the end of its statement, so a child's create still names its parent's old key, and a later event mends that. Here each move had cascaded at once, and each create was a statement of its own.

**Fix.** Within a delta, moves go ahead of the upserts of other rows, which then share a statement (`KeyMoves.movesFirst`). Upserts from before the first move go back ahead of it if one of their rows is moved too.

**Left.** The create still gets 23503 if it cannot share a statement with the event that mends it: in a table with a unique constraint, if either lacks large values, if the source changed over 1,000 keys at once, or if a delta ends between them.
A move is also refused if a constraint ties the key to another row, as `NO ACTION` does, that the source changed with it. Nothing is lost.

**Tests.** `FeedsTest.oneStatementOfTheSourceMayChangeTheKeysOfARowAndItsParent`, and `MoveOrderTest.anEarlierUpdateOfAMovedRowDoesNotPartTheCreates`.
`FeedsTest.aDeltaMayEndWithinTheRenumberingOfATree` and `aTreeMayBeRenumberedByAStatementThatSetsTheReferencesItself` are expected to fail.
