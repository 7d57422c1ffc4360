# A refused DROP had destroyed a table, and a failed query kept its definitions (7, D2)

**Found by** the model tester of history and schema change; D2 was in the journal as "warned of, not fixed".

**How it showed.** `DROP TABLE a, b PURGE` was refused for `b`'s tag, and `a` was gone. `DROP TABLE t PURGE; SELECT 1 / 0`
destroyed `t`.

**Cause.** Each table of a statement, each kind of option of an `ALTER TABLE`, and each statement of a query was an entry of its
own, sent at once.

**Fix.** `PendingDefinitions` rehearses a query's definitions with the catalog's own rules and sends them at the end as one
`Together`. The entry carries a `Premise`: no other definition since the rehearsal, so its ids are the real ones; if that fails,
the statements are rehearsed again. Rows can be staged only for tables that the catalog has, so a later statement that uses tables
makes harmless definitions take effect early, and `EarlyDefinitions` takes them back if the query fails. After a destructive one
it is refused.

**Tried and dropped.** Taking definitions back only if nobody had defined anything since left 23 of 32 tables behind in a busy
cluster; now only definitions that name them count. Undoing a `DROP` afterwards would change what the deltas in between answer.
Staging rows for tables that only one session sees would touch every read path, and was not built.

**Test.** `DefinitionsTest`: eight of its ten tests were seen to fail first; the other two guard the new undo and rehearsal. The
find passes on real processes, as do four clients that send such scripts through two gateways beside a stream of writes.

**Cost.** `DROP TABLE t; CREATE TABLE t ...; INSERT ...` in one query now gets 25001 if `t` exists, and needs a `COMMIT` before
the `INSERT`. Definitions that took effect early are visible to others, and stay, with a warning, in the cases that
`docs/writes.md` lists; none of those destroys anything. Format 2 has the command `Together`, and an entry may make several
deltas.
