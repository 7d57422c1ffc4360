# Definitions in a branch of the catalog

**Problem.** A definition took no lock. The gateway rehearsed it, kept a closure to run it again when anything else was defined, and sent all
of a query's definitions as one entry with a delta each. A statement that needed those deltas published them early, and a failure then undid them with
inverse commands under a reservation. That was 1,775 lines and 21 bugs. It still refused definitions after `BEGIN`, a failed query could keep
some, and 1,000 `ADD COLUMN`s held every node's state machine for seconds.

## Where the uncommitted definitions live

| Option | Verdict |
| --- | --- |
| In the gateway, with only locks in the catalog | Joined streams on other gateways need the new table, and hosts need its holders. The commit would carry all of it, and be checked twice |
| In the catalog, as a list of commands | Each view of the branch replays the list, so 1,000 columns cost 1,000² rule runs, and a replay at commit can fail |
| New tables in `state.tables`, marked as unborn | Some 90 places walk that map, and about half would have to skip them. Hosts would make 256 copies for each table that is rolled back, and the rollback would look like a purge |
| **In the catalog, as results** | Chosen |

Only the last was built. A definition runs under the unchanged rules on the state as its write sees it, and the branch is the
difference from the committed state (`Diffs`). So a new kind of definition needs a rule, and no inverse, rehearsal or list of what it touches.

**Locks come from the difference too**, which covers cascades. That was not quite enough. A seeded test interleaves three writes and compares with
their commits in order, and its second seed failed: a definition that sets what is already set differs in nothing, took no lock, and was outlasted by
another's change. A `REVOKE` could have been. Those kinds now name their target. 1,500 seeds pass.

At first every change of columns took its table as a change of rows does. So `CREATE TAG before; ALTER TABLE ... ADD` could never pass on a table with small
writes all the time: the table had always changed since the tag. Adding or renaming rests on no row, so that check now waits for a later change or drop.

Tags take no lock on their tables, since a backup tags them all and would collide with every migration. An uncommitted tag holds
its tables' floors at once, and a commit that purges checks for tags again.

## Savepoints

Keeping a branch in the catalog for each savepoint would let 1,000 savepoints put 20 MB in every snapshot. The gateway keeps the value, and sends it back at
`ROLLBACK TO`. That bounds a branch at 2 MB, checked before a statement so that one large `GRANT` still runs alone. Placements are outside the
value: they are most of a new table's size, and rows of a table that has been dropped again still have to be sealed somewhere.
Each command has a step number, because one that timed out could otherwise land after the rewind that followed it.

## Rows staged before a change of columns

Reads give an added column's default to versions older than the column. Rows of the same delta are not older, so they would have read as NULL.

| Option | Verdict |
| --- | --- |
| Give the default to NULLs of that delta too | Wrong where a later statement writes NULL |
| Stage the rows again, at the `ALTER` or at the commit | Doubles a load, and would freeze partial rows before they are settled |
| **Fill the column in where a host reads a chunk that lacks it** | Chosen: the merge, a lookup through the stage, and settling |

The gateway packs what it holds before an `ALTER`, so no chunk mixes the two. For the same reason columns cannot change under a running joined stream.
One schema for each delta also lost two things that the intermediate schemas had carried: the id of a column that is added and dropped again
(`Columns.idsUsed`), and the columns that a view meant if its table is altered after it (`View.schemas`).

## A tag inside a transaction

`CREATE TAG before; UPDATE ...` must name the delta before, and `COPY ...; CREATE TAG loaded` the transaction's own. So a tag names its own delta only
if the transaction has changed one of its tables. A later change to those would show in the tag silently, and is refused.

## Cost

Nine nodes on four cores of a machine with a load of over 100, so only the ratios mean anything. Another connection wrote single rows throughout.

| | Before | Now |
| --- | --: | --: |
| `ADD COLUMN` on its own, median of 100, two rounds | 42 and 39 ms | 90 and 87 ms |
| `CREATE TABLE` on its own, median of 10, two rounds | 274 and 166 ms | 344 and 189 ms |
| 1,000 `ADD COLUMN`s in one query | 55 s | 58 s |
| The other connection's longest wait meanwhile | 8.6 s | 0.4 s |
| 50 `CREATE TABLE`s in one query, and that wait | 8.1 s and 2.0 s | 6.5 s and 0.3 s |

A definition on its own is two or three entries where it was one. Folding them into one would bring back a second path, for a statement that is rare.
The rule itself takes 0.6 ms for each of 1,000 columns.

## Not done

A statement that was described before another connection's `ALTER TABLE` still gets 0A000. Making the `ALTER` wait needs a shared lock for each reader, and so an
entry of the log for each prepared query.
