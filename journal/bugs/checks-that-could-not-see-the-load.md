# Two ways to check a table's size did not work

**`sys.tables.row_count` did not see the load.** It gave the committed rows after `prepare_write()` too, so a check on it let any load through. Now that connection counts through its write's rows.
Such a count is not kept for others, and it fails where it would have been NULL, since a check passes on a NULL.

**The manual's check was refused.** It reads the table `AS OF DELTA read_delta()`, and only a literal or a parameter could stand there. A check has no other way to see the table before its load, so that call is now taken.

**Beside them,** `SELECT * FROM sys.tables` waited for silent nodes once for each eight tables: 24 simulated seconds for 40 tables. After one wait it now counts only tables whose shards have a node that answers, and after a second wait none.

Tests: `PreparedWritesTest`, and `tablesAreListedSoonThoughNoEngineAnswers` in the simulation's `SafeLoadsTest`.
