# A default that calls currval saved another row's number

**Found by** a model tester of clients.

**How it showed.** With `ref DEFAULT 'INV-' || currval('s')` beside a serial key, every row of an `INSERT` or `COPY` got the last number.

**Cause.** Values were computed a column at a time, and a key's default before the others.

**Fix.** Such defaults are computed together, and a list that both draws and reads numbers is computed row by row (`RowByRow`).

**Test.** `VolatileCallsTest.aDefaultSeesTheNumberThatItsOwnRowHasDrawn`.

**Cost.** Such a list takes an entry of the catalog's log for each row, unless its sequence has a `CACHE`.

**Later.** [The statement's own values](currval-beside-a-named-column.md) had the same fault.
