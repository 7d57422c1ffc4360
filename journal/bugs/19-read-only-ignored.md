# A transaction that was made read-only took writes

**Found by** the model tester of the protocol.

**How it showed.** Under psycopg2, which sends its own `BEGIN`, `START TRANSACTION READ ONLY` did not stop a DELETE. Nor did a
read-only default that was turned off in mid-transaction.

**Cause.** A second `BEGIN` returned before it looked at its mode, and the mode followed the present value of the default.

**Fix.** `BEGIN` always sets its mode, a change of the default first fixes the open transaction's, and read-write after the first
read gets 25001, as in PostgreSQL.

**Test.** `TransactionsTest.aTransactionIsReadOnlyByItsLatestMode...`, seen to fail first. The find passes on real processes.

**Cost.** None.
