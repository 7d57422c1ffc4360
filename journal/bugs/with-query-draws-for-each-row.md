# A WITH query took new numbers for each row that read it

A model tester of SQL found it. All lines of a customer were to get that customer's one number from a `WITH` query, through a correlated subquery, and each got its own.

The query was copied to its one use in the text, and ran as often as that did. Under a subquery, a lateral item or a recursion, its rows are now [computed once and kept](../volatile-calls.md).

Test: `types/volatile.sql`.
