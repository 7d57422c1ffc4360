# A batch could be told from its single runs

Found by sending random batches of about 70 statements in five ways, one of them to PostgreSQL, and by reading the writer.

| What differed | Why | Now |
| --- | --- | --- |
| `INSERT INTO t SELECT ... FROM t WHERE k = ?` missed the rows of earlier runs, and so saved wrong values or none | Its scan was taken for that of the row which it writes, so only repeats of the key that it read ended a group | Only an `UPDATE`, a `DELETE` and `DO UPDATE` share lookups |
| With `ON CONFLICT (unique) DO UPDATE`, a run could refer to the row of a later run | The merge writes new rows ahead of updated ones, so `ForwardReferences` saw them out of order | Such a table's runs go singly |
| Neighbouring runs got one `clock_timestamp()`, so sorting by it lost their order | A vector is filled in under a microsecond a row | They go singly. Adding a microsecond for each row would run ahead of the next transaction's `now()` |
| `lastval()` was that of a `DO UPDATE` which the last run had not taken | Calls are made a column at a time | They go singly if there is a second call |

No difference showed for partial unique indexes, `NULLS NOT DISTINCT`, cycling, cached and exhausted sequences, cascades, deferred keys, or keys that need a cast.
