# Undoing writes past a newer column

## The problem

Old rows have no value for a column that was added since. `RESTORE` must tell a value that a row got as the column was added, which stays, from one that a later write
gave it, which goes. If the column is in today's key, it must also tell which of today's rows is the old one. Four fixes read both from defaults, and
[each left a hole](bugs/restore-guesses-from-defaults.md): the catalog keeps one schema for a delta, so the default that filled the rows may never be stored.

## Values

These were weighed on paper, against the manual and the known cases. Only the last was built.

| Option | Why not |
| --- | --- |
| Never touch a newer column of a row that is still there | Simplest, but a bad `UPDATE` of that column could no longer be undone, as the manual promises |
| Compare with each row at the delta that added the column | Needs no new field. But it takes a join for each such delta, needs history that tags do not keep, and cannot tell `ADD` from an `UPDATE` in its transaction, which `REVERT` must |
| Write the first value, never the default | A second restore is idle by itself. But after `ADD`, `UPDATE`, `SET DEFAULT` and `SET NOT NULL` every restore would get 23502 |
| **Record the filling** | Chosen |

`Filling` is one value, or "each drew its own". It lies in `Schema`, by column id, so whatever carries a schema carries it: rebuilds, backups and a standby's stream.
The gateway makes it, so no rule asks for the version. A change of type runs the rows' own expression on it. Casting it only at the restore was wrong after a type in between that rounds.

Today's default is still read, but only as what would be written. If it is not a constant, no value shows that it came from there, and that is why a second restore drew again.
The events say which deltas restored to the same delta, and their rows pass.

A column from formats 1 to 4 has no record. A backfill proves its value, and a delta that wrote no row proves NULL. Otherwise the answer for a row is three-valued, and
a row in doubt refuses the restore.

## Keys

Pairing with today's rows cannot be certain: after `(main, 1)` is deleted and `(acme, 1)` inserted, the only candidate is the wrong one. The delta that made the key has every
old row with both keys, so pairs are read there. That ended the ranking by likeness and age, and a deleted row now gets its own key back.

## What an earlier restore drew

Letting every row of an earlier restore's delta pass was wrong in two ways. The rest of that write could have put a value there, and a rebuild gave all rows a new `sys_from`.

- Nothing stored tells a write's statements apart, and `rowCount` covers all its tables. So the write records a second event when it goes on to change the table, and its rows are then in doubt.
  Refusing that change instead would forbid the usual way of mending a restore.
- A row that the last rebuild wrote is compared by value with the rows at the last restore before it. Refusing here too was simpler, but would stop any table with a newer `DEFAULT now()` column.

On folders written by format 4, a serial column and a later rebuild made a restore refuse that had worked. Only a serial or an identity has the default `DRAW`, so that counts as its record.

## What is left

- A restore that an earlier release made has no second event, so the rest of its write passes as its own.
- A table that got another volatile column before format 5, and has been rebuilt since, cannot be restored past that column.
