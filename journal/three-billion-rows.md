# What three billion rows will need

Worked out from small runs before any large one. Everything under "Extrapolated" is arithmetic.
[sixty-four-machines.md](sixty-four-machines.md) has what the large runs then showed.

## The benchmark

The clients have no channel but the cluster. A write's owner opens it under a label, the others find it in
`sys.writes`, and each says in a table when it has sent its share. One write to each client would be simpler, but a
delta is 1 GB of CSV, which takes one sender 12 to 30 s at 35 to 85 MB/s. Since no write commits before every client
has spoken, each knows when a version may begin to be visible, and can judge every read by itself.

The generator writes bytes into one buffer: 2.5 to 2.7 million base rows, or 1.8 to 2.2 million changes, a second of
one core's time. So the wire sets the limit: 3 million rows a second are 320 MB/s, or four to ten clients.

## Measured

3.2 million usual shipments, with no history, in a local cluster:

| | row | column | memory | analytic |
| --- | --- | --- | --- | --- |
| Disk, bytes a row | 87 | 34 | 87 | 34 |

One copy of 46,875,000 rows, which is a shard of the full table, driven through the engine interface with a 1 GB
heap. Its rows were three BIGINTs, so no file passed 2 GB. It took 30 loads and four evenly spread updates, was
reopened, counted and looked up, and was then restored from its own history (not tried for the memory engine).

| | row | column | memory | analytic |
| --- | --- | --- | --- | --- |
| Anything that overflowed | No | No | No | No |
| Disk, bytes a row | 20 | 4.3 | 20 | 4.3 |
| Peak disk while loading, of the final | 1.33 | 1.07 | 1.07 | 1.07 |
| Peak disk while restoring over itself | 2.0 | 2.2 | | 2.0 |
| Memory that grows with the rows | None seen | None seen | About 50 bytes a row | None seen |

The memory engine's 30 bytes beyond the row include its index, which takes 11 to 32 bytes a row as it fills and doubles.
That index stops at 2^28 slots, or about 200 million rows a shard. Reopening read the whole copy back before it
served, which took about as long as loading it.

## Extrapolated

| For one shard of 47 million shipments | row | column | memory | analytic |
| --- | --- | --- | --- | --- |
| Disk | 4.1 GB | 1.6 GB | 4.1 GB | 1.6 GB |
| Memory | | | 5.5 GB | |

What will stop it on 64 machines of 32 GB with 24 GB of disk, most likely first:

1. **The default memory shares.** A memory node beside three engines and a gateway gets 5.6 GB for rows, with no room
   for a delta or another table. It needs `memory_mb: 16000`, which gives 10 GB, and the others about 2500 each.
2. **Disk.** With all four engines on every machine, each has 11.4 GB of the large table. A merge of a whole shard
   adds 4.1 GB in the row engine and as much in the memory engine; a billion history rows add about 4 GB; stages may
   take 4 GiB. Not all of these fit at once. With 16 machines for each engine, the row engine's would hold 16 GB before
   any merge, and the memory engine's would need 22 GB of memory, so that layout cannot work.
3. **A machine that is removed and not replaced.** Its shards double another's, which then fits neither in memory nor
   on disk. Placement does not look at free space. Replace it under the same name, or add one first; and do so within
   the 10 minutes after which its copies are made elsewhere.
4. **Rebuilds.** A shard is about 2 GB on the wire, so a machine's four take 2 to 4 minutes at best. One that rebuilds
   over a stale copy needs both on disk. Stages are held meanwhile, and past 4 GiB on a node for two minutes they are
   released without the new copy, which then starts again.
5. **Shards are fixed at 64.** On 64 machines, any two shards of the large table on one node are a doubling. 32 or 16
   machines hold a half or a quarter of the rows.
