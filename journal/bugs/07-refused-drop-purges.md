# A refused DROP had destroyed a table, and a failed query kept its definitions (7, D2)

**Found by** the model tester of history and schema change; D2 was in the journal as "warned of, not fixed".

**How it showed.** `DROP TABLE a, b PURGE` was refused for `b`'s tag, and `a` was gone. `DROP TABLE t PURGE; SELECT 1 / 0`
destroyed `t`.

**Cause.** Each table of a statement, each kind of option of an `ALTER TABLE`, and each statement of a query was an entry of its
own, sent at once.

**Fix.** `PendingDefinitions` rehearses a query's definitions with the catalog's own rules and sends them at the end as one
`Together`. The entry carries a `Premise`: no other definition since the rehearsal, so its ids are the real ones; if that fails,
the statements are rehearsed again. Later statements run on a `Prospect`: the real state with the rehearsal laid over it. A new table is empty and has no
holders, and an altered one is read at a real delta under its new columns. Nodes stage rows without knowing their table, so the
write's `Open` only sets ids aside, and its commit rides in the `Together`. The few statements that need real deltas make harmless
definitions take effect early, and `EarlyDefinitions` takes those back if the query fails.

**The first fix was a regression.** It made every statement that uses tables take that early way, and so refused `DROP TABLE IF
EXISTS t; CREATE TABLE t ...; INSERT ...` with 25001, which the last release ran. It also left definitions behind after a label, a
`BEGIN` or a `GRANT`. And the model tester of the core found that a second rehearsal could turn a skipped `DROP TABLE IF EXISTS`
into a real one, after the check that nothing is destroyed. The check now comes before every try (`aDropThatFindsItsTable...`, seen
to fail first).

**Tried and dropped.** Taking definitions back only if nobody had defined anything since left 23 of 32 tables behind in a busy
cluster; now only definitions that name them count. Undoing a `DROP` afterwards would change what the deltas in between answer.


**Test.** `DefinitionsTest`: eight of its first ten tests were seen to fail first, and six more on the first fix; the others guard
the undo, the rehearsal and the rights. The find passes on real processes, as do clients that send such scripts through two gateways
beside a stream of writes.

**Cost.** The statements that `docs/writes.md` lists get 25001 after a destructive definition. After harmless ones they can leave
those behind, with a warning; nothing is destroyed. A new table's stage goes to any three nodes, so its holders may have to fetch
it. Format 2 has the command `Together`, and an entry may make several
deltas.
