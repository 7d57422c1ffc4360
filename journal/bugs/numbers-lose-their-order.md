# Numbers from a sorted WITH query came in another order

A model tester of SQL found it. `WITH numbered AS (SELECT id, nextval('s') ... ORDER BY issued)` did not number invoices by date.

The reader's condition was moved below the call and the sort, so only the row in question was numbered. No condition now [moves into a WITH query](../volatile-calls.md) that has a volatile call.

Test: `types/volatile.sql`.
