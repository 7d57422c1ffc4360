# One identity for a rebuilt table

## The problem

A [rebuild](column-types.md#changes-of-type) makes a new `Table`, and leaves the old one as if it were dropped. Whatever named a table by that id had to remember
to join the two. Tags, retention, purges, snapshot checks, foreign keys, `REVERT`, `changes()` and `sys.tables` each forgot somewhere, and five of those lost data.

## The design

A `Table` is a **generation** of storage. A `LogicalTable` is what users call a table: all its generations, under one `LogicalTable.Id` for life.
That is the first generation's number in a type of its own, which consumers and `table_origin()` had stored all along.
A plain `int` always names a generation. `ArchitectureTest` lets nothing else follow the links between generations, and nothing outside the catalog turn one kind of id into the other.

| Question | Answered by |
| --- | --- |
| What is the table called, since when does it exist, and which deltas can be read? | `LogicalTable` |
| Which generation holds a delta? | `LogicalTable.at` |
| What has become of a column, or of a foreign key? | `LogicalTable.heirsOf`, `Reference.asItIs` |
| What are its rights, engines and policies? | Those of the latest generation. `Generations` copies them to the others after any definition that has touched it |
| May a definition name an earlier generation? | No. It gets 40001, and the gateway resolves the name again |

`Generations` looks at what a definition has changed, and not at its kind, so a new command cannot forget the earlier deltas.
`Integrity` refuses a commit after which the copies would differ, and the upgrade ends the differences that format 3 left.

## How it is tested

`ReshapingTest` and the fault test's `reshaping` case run the same clients, and replay their commits on a model that knows no generations.
On commit e2aff47f 38 of 40 seeds fail: with an update lost across a rebuild, a statement that reaches a renamed table, two views of one id, and a temporary table that takes another's `ON COMMIT`.
At 529ac6aa, 1,000 new seeds are clean. `DamagedCatalogTest` opens folders and a backup that this commit damaged.

## Why it is derived and not stored

The alternative was a stored record for each logical table, with generations that have no name, rights or engines. Copies could then never differ. But a cluster at version 3
must run the old rules on the old layout, beside older nodes, and logs, backups and a standby's stream all carry that layout. Both forms would have had to live side by side,
with a conversion in each of those paths. The links that format 3 stores already say everything, so deriving the table changes no format, and old folders need no conversion.

## What is left

- There is no stored record of a logical table, for the reason above.
- Tags, views, foreign keys, grants, sequences and locks store a generation's number, and a rebuild moves those that must name the latest.
- `table_id` and `pg_class.oid` are those of the latest generation, since files and tables in real servers are named after it.
- A table whose earlier generations were purged under a former name begins at its oldest remaining one.
