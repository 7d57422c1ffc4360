# The operand of a simple CASE was computed for each WHEN

A model tester of SQL found it. With `CASE nextval('s') % 3 WHEN 0 ... WHEN 1 ... WHEN 2 ... END`, some rows matched no branch.

The parser copies the operand into each condition. A volatile one is now [computed once](../volatile-calls.md). The first values of a row comparison had the same fault, and so had a value that is both selected and sorted by.

Test: `types/volatile.sql`.

A model tester of this fix found two more, which are fixed too: an operand whose call is inside an aggregate, and `SELECT random() ... ORDER BY random()`.
