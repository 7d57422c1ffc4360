# What format 2 promises beyond format 1

Listed by the model tester of the core from the documents of commit 1c9bbdd, without reading the code. Each line names its page. The rest is in
[the promises of format 1](promises-of-format-1.md). Since then, a statement may follow a destructive definition in its query ([bug 7](bugs/07-refused-drop-purges.md)).

- A query of a table that its own transaction changed gets 0A000, unless it names a delta. (writes)
- Small statements on their own never refuse each other and equal a serial run in delta order, also over keys read in other tables. (writes, guarantees)
- A write that meets a small statement waits, and gets 55000 after max_wait; `lock_timeout` queues in order per gateway. (writes)
- Savepoints only before the first change; ROLLBACK TO undoes the whole write. (writes)
- The definitions of one query take effect together or not at all; a failed query has destroyed nothing. (writes, guarantees)
- Definitions made early are taken back on failure, or a warning says that they stay. (writes)
- A statement that uses tables after a destructive definition gets 25001, and nothing has changed. (writes)
- A label found absent after 40003 or a seen close stays absent, for rows and DDL; a repeat or an empty write settles it. (writes)
- Partial COPY/UPSERT works at any size and in joined streams, as if made one after another; 23502 for a new row lacking NOT NULL. (writes)
- A joined error or ROLLBACK that cannot be confirmed gives 40003. (writes)
- An index changes no answer at any delta; CREATE INDEX takes no delta or lock, and returns once every row node up has built it. (indexes)
- `shard_by` puts rows with one prefix in one shard; reads by a key's first columns are lookups and see a delta from its commit. (sql, CHANGELOG)
- Lookups see through stages in memory or on disk, also after a restart. (architecture)
- An event is in sys.events only if it took effect, in the same step, gapless, for ever. (audit)
- One machine's clock step costs nothing; no history is deleted early even if most step. (guarantees, catalog)
- A node that reaches a majority but not the leader is served within about 2 s; a slow-disk leader hands over in about 1 s. (guarantees)
- A catalog member with a full disk or damaged log/snapshot does not stop; it waits at its gate and catches up. (guarantees, start-gate)
- With no leader the gate waits for every member of any log or cluster.yaml. (start-gate)
- A bug in a statement or read gives XX000 and stops no node. (guarantees)
- Writes that outrun engines wait and get 55000; one table takes only half of the pending room, so others go on. (architecture)
- A large stage is on two disks; if a sealer goes down, restarts or is removed, other holders write it. (guarantees)
- A node that was away catches up by what it missed; copies are remade after 15 minutes. (architecture)
- retain_history cuts off no running read or rebuild; what it truncates is deleted 5-10 s later. (history)
- ARCHIVE goes on with checkers down; each copy compares the files before dropping its versions. (history)
- A held-up move warns every 10 s; an empty mount marks nothing damaged; the next node takes over sweep and scrub. (history)
- A full cold-file list gives 53200; only the owner cluster changes a cold store. (history)
- PURGE removes rows from engines, store, redo logs and the catalog's log and snapshots within a minute. (audit)
- Families are one vote; repair keeps dissenting files; a last damaged copy serves again once whole. (audit, architecture)
- RESTORE/REVERT refuse to blank a replaced column; AS OF TAG and RESTORE TO TAG work. (audit, CHANGELOG)
- `recover` keeps what running nodes hold, names tables at risk, and refuses a changed plan. (catalog, operations)
- A member that cannot vote and a stopping gateway fail /ready and are down in sys.nodes. (CHANGELOG)
- Format 1 folders, cold files and backups open as they are. (CHANGELOG)
