# Named schemas

**Problem.** An ordinary application's schema begins with `CREATE SCHEMA`, `pg_dump` sets an empty `search_path`, and `postgres_fdw` sets `pg_catalog`. All three were refused.
The catalog, its history of deltas, its events, backups and the servers' views all know a table by one string.

| Option | Verdict |
| --- | --- |
| A pair of schema and name everywhere | The cleanest. Not built: it changes every stored record that names a table, and the columns of five `sys` views that programs read |
| One string, with a separator that no name can hold | Only NUL qualifies, and each message and view would have to translate it. Not built |
| **One string, `schema.name`, and the bare name in `public`** | No stored record changes, and messages read well |

The third has one flaw: releases allowed a table `"a.b"`. So a prefix counts as a schema only if the catalog knows that schema, and whichever of the two comes second is refused.
A dropped schema is remembered. Otherwise a `CREATE TABLE a.b` that raced the drop would make `"a.b"` in `public`, and the old deltas of its tables would move there too.

**Cached plans.** Gateways share plans by their text, and a point read checks only its table's id and columns. With two paths, one text means two tables. The path could have joined the cache's key,
but that misses a prepared statement after `SET search_path`, and a new table that hides another. So each point read asks, in the state that proves it fresh, whether the written name still means its table.
With no named schema that is a look at a list of two.
