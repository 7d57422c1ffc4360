# A standby, and the stream of deltas

## The problem

A lost site cost every delta since the last whole backup. A second site must have each delta under its own number, with its
definitions, and may have other engines. Incremental backups need the same, days after the deltas were made. Neither may slow a commit.

## Where definitions come from

| Option | Verdict |
| --- | --- |
| Ship the catalog's log, and replay it with the rules | Not built. The feed keeps 16 MB of it, and its entries name the primary's nodes, seals and placements |
| Ship the whole state now and then, and project tables back to each delta | Not built. Views, indexes, users and rights have no history, so a restore to just before `DROP TABLE ... CASCADE` would lack them. A state can also outgrow an entry |
| Put each entry's difference into its event | Not built. One difference can take 2 MB, and the pages of events are sized for 4 KB each |
| A third series in the history, in pieces of 4 KB | Chosen |

The difference is the `Edits` of a transaction's branch. A new kind of object must be in there for its `CREATE` to commit at all, so
it reaches a standby with no further code. Materialized views and shard counts did. What changes outside branches (counters, floors,
consumers, doubts) goes in checkpoints, and `StandbyTest` compares every component of the two states, so a new one cannot be forgotten.

## Where rows come from

Keeping stages until the standby has them would be simplest, but then a cut link fills the primary's disks. The engines' history already has
every change, so that is the source of last resort. It costs a scan, a sort and
packing, so the reader first tries the rows that commits carried and the stages, which cost only sending.

A stage may be released half way through. Its chunks cannot be mixed with the engines' answer: a key that one chunk adds and the
next deletes leaves no version, so the addition would stay. A shard's chunks are therefore held until they match the manifest.

## Applying

An entry for each delta would limit the standby to one sync a delta, in series, while a primary commits side by side. So small deltas
share an entry. With both clusters on the same four cores, behind 80 ms, a standby stayed within 0.4 s of 2,900 commits a second.

The first version asked for a stage a megabyte at a time, as nodes ask each other. Ten million rows took 5.5 to 6.9 s, where the link needs about 3.9.
The guess that 64 shards at once would fill the link had overlooked the bound of 48 MB for unfinished shards, which leaves eight
requests on their way. A request now asks for up to 8 MB. On four busy cores that took 2.5 million rows from 1.29 to 2.35 s down to 1.17 to 1.61 s.

On 32 cores, 10 million rows then took 4.1 to 4.8 s.

Sending chunks before the commit would hide up to 1.3 s more, but costs the primary its cores just when the write needs them. It was not built.

## Numbers after a promotion

A fenced primary names its one successor, so that may go on with the next number. Otherwise the numbers jump. A recovery jumps to the time in
microseconds, which is safe because the lost branch is dead. Here it may be alive: a primary that itself jumped a minute ago
is only 60 million deltas behind the clock. So a promotion goes a random 2^40 to 2^44 further. A standby's log index jumps likewise, since write ids are indexes.

The promoted cluster does not keep trying to fence its predecessor. A drill behind a cut link would then stop production when the link came back.

## Starting again

At first `TRUNCATE HISTORY` deleted at once, whatever a standby lacked. So `DELETE` and then a truncation, which is how one erases a person, could stop a standby that was five seconds behind.

| Option | Verdict |
| --- | --- |
| Refuse the statement, or make it wait | Not built. A standby must not stop its primary |
| Raise the floor at once, and delete later | Chosen. `retain_history` already keeps deltas below the floor for running reads, so a standby is one more such reader, up to its `max_lag`. The price is that erasure waits for a standby which is away |

That leaves the standby which was away for longer than its bound.

| Option | Verdict |
| --- | --- |
| Mend each table inside the stream, by one delta of its differences | Not built. Every read shows `sys_from`, and the mended rows would have another than the primary's. A promotion in the middle would also find tables at different deltas |
| Each node empties its own folder at an entry in the log | Not built. One wrong entry would destroy a site, and no node has the operator's keys or room for a snapshot |
| A process beside a local cluster runs the steps of `standby` | Chosen. It does nothing for real machines, where the operator still has to |

`standby` used to delete the data and then fetch the snapshot, which left one copy for as long as the slow link took. Now it fetches first, and a lock keeps a promotion and the deletion apart.
A standby with deltas that its primary has lost is never emptied unasked.

## Catching up

Each definition ends a batch, and each batch cost a round trip and then its entries, in series. Up to eight small batches are now fetched while earlier ones are saved.
On loopback, where that gains least, 100 rounds of a one-row delta, a delta of 50 to 5,000 rows and a definition took 5.6 s in place of 7.2, in one run each. That is still only about 50 commits a second:
a delta of over 64 KB is staged, sealed and committed in series. On saturated cores, before this change, a standby fell ever further behind 18 such deltas a second.
A page of 4,096 deltas can still take minutes, and `sys.replication` and the consumer used to stand still for all of it. They now move each second.
