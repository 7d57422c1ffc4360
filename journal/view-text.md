# A view's text is rewritten where the binder found its names

A view is kept as it was written, with the tables and columns that its names meant. `pg_get_viewdef` must give a text that means the same to a new reader.

| Option | Why not |
| --- | --- |
| A `WITH` query that stands for each changed table, as before | It has no key, history or schema, and clashes with the view's own `WITH`. Its tables were found by a second, rough parser |
| Printing the plan | It needs a printer for all of SQL |
| Renaming every use of a column | Output names, `ORDER BY`, `USING` and `NATURAL` each need a rule of their own |

**Chosen.** The view is bound once more, and `NamePlaces` notes where each relation, qualifier and star stands. `Restatement` then edits only those places:

- A relation gets its present name, with its schema if the reader's path needs that.
- An alias with a list of columns gives back the old names, as in `FROM bill AS invoice (id, name)`. A new column gets an unused name if the query has its name as a word, or has `NATURAL`.
- A star over a relation that has gained columns is spelt out.

The table itself stays in the query, so its key and `FOR SYSTEM_TIME` still work. A text that needs no edit stays as it was written.
A view that can no longer be bound, as when the delta that it names was truncated, is given as it was written.
