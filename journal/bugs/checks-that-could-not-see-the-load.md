# Checks that could not see the load

**One check could blind the next.** `set_config('delta', ...)` made later queries read the table without the load, and `search_path` could point them at another table. A query could also draw numbers, or cancel a write.
Putting the settings back after each query would have left the rest of that query, and the other effects. Looking for names in the loader would have missed views. So after `prepare_write()` the gateway refuses every function with an effect,
where it answers the call. `SessionFunction.acts` has no default, so a new function has to be placed.

**`sys.tables.row_count` did not see the load.** It gave the committed rows after `prepare_write()` too, so a check on it let any load through. Now that connection counts through its write's rows.
Such a count is not kept for others, and it fails where it would have been NULL, since a check passes on a NULL.

**The manual's check was refused.** It reads the table `AS OF DELTA read_delta()`, and only a literal or a parameter could stand there. A check has no other way to see the table before its load, so that call is now taken.

**Beside them,** `SELECT * FROM sys.tables` waited for silent nodes once for each eight tables: 24 simulated seconds for 40 tables. After one wait it now counts only tables whose shards have a node that answers, and after a second wait none.

Tests: `PreparedWritesTest`, and `tablesAreListedSoonThoughNoEngineAnswers` in the simulation's `SafeLoadsTest`.
