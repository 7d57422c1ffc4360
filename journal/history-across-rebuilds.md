# History across rebuilds

**Problem.** A rebuild copies a table's rows into a new generation, under its own delta. [History stopped there](bugs/history-stops-at-a-rebuild.md), and `changes()` was refused.

| Option | Why not, or why |
| --- | --- |
| The rebuild converts the history too | An engine takes versions only in the order of their deltas, cold files would be written again, and old deltas must keep their types and checksums anyway |
| The rebuild copies each row's `sys_from` into a hidden column | A new layout in every engine, backup and real server, and no help for tables that are already rebuilt |
| The gateway merges the generations below the plan, as it does a transaction's own rows | Plans count on a row's shard and on key order, and a rebuild may change both |
| **The plan reads each generation, and joins up the versions** | Chosen. It stores nothing new, so it holds for old tables, standbys and backups, and it spills as any sort does |

None of the others was built, so there are no figures to compare.

The plan is a `UNION ALL` of the generations, cast as `RESTORE` casts them, and two windows over the rows that look alike. A version that ends at a rebuild and one that begins there become one.
Rows are matched by all their values and not by a key, since the key may be what changed. `changes()` is one more window, by the last key.

- Equal rows would be paired at random. So generations that share a key, hidden or not, are joined up first, by that. Where the key changes, equal rows are [paired by the new key, or refused](bugs/alike-rows-across-a-rebuild.md) if the order would show.
- A condition did not pass through a window, so one invoice's history would have sorted the whole table. Now any condition on a window's partition does, in every query.
- `each_change()` still refuses. Followers are told of a rebuild, and copy the table again.

**Cost.** `changes()` across a rebuild reads both generations whole, since the rebuild ended and began every version.

With this, a change of `shards` needs no mechanism of its own: it is a rebuild under the same columns.
