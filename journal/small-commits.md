# Small commits

## What a one-row write cost

Counted from the source at the tag `baseline`, for one autocommit `UPSERT` into a table in four engines, with
three catalog members:

| | Before | Now |
| --- | --- | --- |
| Catalog entries | 2, and a share of one release for each table every 500 ms | 1, and a share of one release for all tables |
| Round trips in series, after the client's | 8: a probe, open (2), a probe, stage, seal, commit (2) | 3: a probe, commit (2) |
| Syncs in series | 4: open, the stage file, its folder, commit | 1 |
| Syncs in all, before the acknowledgement or just after | 14: 3 for each entry, 2 on each holder | 3, shared with every entry in the same append |
| Stage files | 4 | None |
| Checkpoints, each at least a data file, a manifest and 4 syncs | 4, unless the shard was written again within 2 s | One for each changed copy in about ten minutes, or for each 256 changes |

With 60 tables there are 3,840 shards, so at 1,000 commits a second a shard is seldom written twice in 2 s.
The checkpoints, which no client waits for, were the larger half of the cost.

## The rows travel in the commit

The design said that no row passes through the catalog. We weighed two ways, and built only the second:

| Option | Round trips and syncs in series | What it needs |
| --- | --- | --- |
| Stages share one synced log on each holder; stage and seal are one request | 6 and 3, or 4 and 2 with ids handed out ahead | A log whose space comes back write by write, and a new way to tell an orphan from a write not yet heard of |
| The commit entry carries the rows | 3 and 1 | A bound on what the catalog holds |

Raft's log already is one synced log with group commit, on a majority of machines, and every node already gets every
entry. A one-row entry is about 200 bytes, much as a commit with its seals was. A write whose rows fit in 4 KiB takes
this way, and fewer bytes once thousands of writes await release, so that a node holds some tens of megabytes at worst.
Past that, writes are staged as before.

The price: such rows stay in the members' logs until a snapshot has passed them, even after `DROP TABLE ... PURGE`,
and every node holds them in memory for a second or so.

## No entry for the open

A statement on its own reads at a fresh delta, and its one entry says "as if I had held the table since then". If another
write has had it, the answer is the 55P03 that a lock would have given one of the two. Three things needed care:

- A scan could lose to quicker writes for ever, so it takes the lock first (`LockingScans`).
- An `INSERT` repeated under its label would have found its own row, and said "duplicate key" where the client waits
  for "this label has committed". So a labelled statement that fails opens its write to hear that refusal first.
- A second statement before the Sync opens the write, on the same condition.

We missed two more, which `bugs-found.md` has: `BEGIN` before the Sync must open the write too, and so must a label.
A labelled statement therefore takes two entries.

Upserts that read nothing could pass each other without refusal. We kept one rule for all.

## The redo log

Checkpointing seldom, with no more change, would keep minutes of commits in the catalog's state on every node, and in
each snapshot. So each engine node keeps what it has applied in one log, and reports as durable what its engine and
that log would bring back together. The catalog then forgets a commit within about a second.

Checkpoints trim the log at a steady pace that rises as it fills. The first pace was ten a second on each node.
That was wrong for many nodes: 251 of them were then ready to checkpoint more often than the cluster committed, so
nothing was saved. The pace now spreads one round of a node's changed copies over ten minutes. A log that is full anyway takes no more, and those changes get the usual
checkpoint after 2 s.

## Since then

[write-sizes.md](write-sizes.md) raises the limits and lets staged writes use the redo log, and [small-statements.md](small-statements.md) lets statements pass each other.
