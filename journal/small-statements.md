# Small statements that pass each other

[conflicts-by-key.md](conflicts-by-key.md) has since replaced the check by shard.

Eight connections changing random rows of one table got 55P03 for 85% of their statements: a statement committed only if nobody had changed
the table since it began.

| Option | Verdict |
| --- | --- |
| Queue for the table's lock | Two catalog entries for each statement, one statement at a time. Kept for what needs the lock |
| Check keys in the catalog | It would have to keep every recent key, also of staged writes |
| Check the shards that the statement read, and run it again on a conflict | Chosen. The catalog already has each shard's last change, so it costs one 64-bit mask |

A statement that read nothing never conflicts. One that read one key is overtaken about one time in eight with eight writers. After four
tries it takes the lock, so a hot row or a statement that reads every shard cannot starve. On one table, eight writers of one-row upserts then reached
1,540 and 1,713 a second, against 1,427 and 1,581 on eight tables (both before the probe was dropped).

## Running again needs the commit before the answer

The commit used to come at the client's Sync, after the count and the rows of `RETURNING` had been sent, when it is too late to change them. Now the
connection looks whether a Sync is the next message, and if so the statement commits before it answers. If not, or if it has a label, it
takes the lock from the start. If its `RETURNING` is large enough to be refused for memory, it takes the lock and leaves the commit to the Sync, since an error must
never follow a commit.

## Brief locks

A write outside `BEGIN` opens as brief, and competitors wait for such a write. We first meant to let the waiter give up after a second. That refuses small statements
during an election, and makes a long write's competitors wait a second each. So the holder says when it has stopped being brief: after a second of running,
0.2 s of waiting for its client, or on outgrowing one message. A write that has begun to commit stays brief.

Statements without a lock do not join the gateway's queue for a table. If they did, one locker would put all of them in single file for as long as the load lasts.

## What went wrong

The statement took its table's columns from the gateway's latest state and its snapshot from the state before. With the lock that was the same table. Without, a
`RENAME COLUMN` in between got it refused with 0A000. The fault test found that; `SmallWritesTest` now does in seconds.

The simulation's writers send statements without a lock, and the planted `FORGOTTEN_READS` shows that it sees a lost update.

On a starved machine, with fifteen clients on eight keys, two labelled statements waited out `max_wait` and got 55P03. That is now 55000. Gateways race for a
lock, with no order among them, so each also pauses for one round trip after three wins in a row. We did not show that the race, and not the load, was the cause.
