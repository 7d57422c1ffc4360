# One identity for a rebuilt table

## The problem

A [rebuild](column-types.md#changes-of-type) makes a new `Table`, and leaves the old one as if it were dropped. Whatever named a table by that id had to remember
to join the two. Tags, retention, purges, snapshot checks, foreign keys, `REVERT`, `changes()` and `sys.tables` each forgot somewhere, and five of those lost data.

## The design

A `Table` is a **generation** of storage. A `LogicalTable` is what users call a table: all its generations, under one `LogicalTable.Id` for life.
That is the first generation's number in a type of its own, which consumers and `table_origin()` had stored all along.

| Question | Answered by |
| --- | --- |
| What is the table called, since when does it exist, and which deltas can be read? | `LogicalTable` |
| Which generation holds a delta? | `LogicalTable.at` |
| What has become of a column, or of a foreign key? | `LogicalTable.heirsOf`, `Reference.asItIs` |
| What are its rights, engines and policies? | Those of the latest generation. `Generations` copies them to the others after any definition that has touched it |
| May a definition name an earlier generation? | No. It gets 40001, and the gateway resolves the name again |

`Generations` looks at what a definition has changed, and not at its kind, so a new command cannot forget the earlier deltas.

## Why it is derived and not stored

The alternative was a stored record for each logical table, with generations that have no name, rights or engines. Copies could then never differ. But a cluster at version 3
must run the old rules on the old layout, beside older nodes, and logs, backups and a standby's stream all carry that layout. Both forms would have had to live side by side,
with a conversion in each of those paths. The links that format 3 stores already say everything, so deriving the table changes no format, and old folders need no conversion.

## What is left

- Tags, views, foreign keys, grants, sequences and locks still store a generation's number as an `int`, and a rebuild moves those that must name the latest. The compiler does not keep a caller from using one as a table's identity.
- `table_id` and `pg_class.oid` are those of the latest generation, since files and tables in real servers are named after it.
- A table whose earlier generations were purged under a former name begins at its oldest remaining one.
