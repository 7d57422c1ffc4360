# Changes that read other tables

**Problem.** Month-end posting adds one table's amounts to another's. There was no `UPDATE ... FROM` or `MERGE`, and a change could not follow `WITH`.

**Parsing.** Calcite's grammar has no `FROM` in an `UPDATE`, and its `MERGE` takes one clause of each kind, with no conditions. So the text is cut at its keywords,
and each piece is parsed as a small query, as `ON CONFLICT` already was. Errors still point into the whole text.

| A `MERGE` as | Verdict |
| --- | --- |
| An `UPDATE`, a `DELETE` and an `INSERT` in one write | Not built. Each would see the earlier ones' changes, and a source with `nextval` would run three times |
| **One join, whose rows each choose a clause** | One pass, which spills as any join does. The join is outer only on the sides for which a clause acts |

A row that two source rows match gets 21000 in a `MERGE`. In an `UPDATE` either one wins, as in PostgreSQL. That choice is made once, in the gateway, so engines cannot differ.
It costs a window over the key: on a loaded machine, one run took 14 s for 5 million joined rows and 5 s for the same rows with no join.
