# What pg_dump and the migration tools needed

**Problem.** None of seven migration tools ran, and `pg_dump` stopped at its first statement. We ran the tools against PostgreSQL with statement logging and replayed the log.
`pg_dump` 18 sends about 70 statements, over more than 50 catalogs.

| Option | Verdict |
| --- | --- |
| Recognise each tool's queries and answer them | Not built. Every release of every tool changes them |
| Keep a real PostgreSQL beside each gateway for its catalogs | Not built. A second server, which would not see a transaction's own definitions |
| Views over relations that the gateway makes | Kept, and widened. In the first replay one query of `pg_dump` failed, a `UNION` of `regclass` with `oid` |

What was not obvious:

- `pg_dump` tells objects apart by `tableoid` and `oid`. Each catalog has PostgreSQL's own oid, in a column that `*` leaves out.
- It dumps every schema but PostgreSQL's, and so would dump `sys`. That now belongs to a built-in extension.
- It restores with an empty `search_path`, while a view is kept as text. `pg_get_viewdef` [rewrites the names in it](view-text.md).
- A table's access method was called `isochron`, and a dump sets that name in the target. It is now `heap`.
- Oids of users were their places in the sorted list, so `CREATE USER` during a dump would have changed owners. They are now hashes of the names.
- Tools needed SQL beyond catalogs: `WITH ORDINALITY` (psql, Django), `generate_series` in a select list (psqlODBC), `PREPARE` (pg_dump), `CREATE TABLE AS` (Trino) and held cursors (Django).

A wrong guess: Hibernate's `PESSIMISTIC_WRITE` on an entity with an eager join failed with a stale version, which looked like a lost lock. It fails on PostgreSQL too, since it reads first and locks afterwards.
