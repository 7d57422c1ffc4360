# Secondary indexes

## The problem

A lookup by tracking number scanned the table, nine times a second. An index had to answer at any hot delta, be built online, change no
answer, and slow a delta by at most 1.3 times.

## Options

These were weighed and not built.

| Option | Why not |
| --- | --- |
| Entries with their own `sys_from` and `sys_to` | An apply would have to read each replaced row to end its entry. The row engine's apply reads nothing |
| A hidden table, sharded by the indexed value | One shard to ask and not 64, but every write would need the old values and a second shuffle |
| A filter on the column in each run | Says which run, not which page |
| Indexes in the schema | Reads at older deltas resolve against older schemas, and would not see them |
| Entries ordered by value | Would serve ranges, but long values make large entries, and a range in 64 shards is soon a scan anyway |

We chose a set of (hash, key) entries that only grows. A lookup fetches the keys' rows at its delta, and the executor tests them as it
would after a scan. An entry too many is harmless, so there is nothing to undo after a crash, a failed apply or a recovery. What an index
lacks, after its creation or a crash between two manifests, is one scan by `sys_from`.

A lookup probes every segment of 64 shards, so each has a filter in memory and a miss reads nothing.

Stages have no index. A lookup reads small ones whole and waits for large ones to be applied: sending 10,000 lookups a second to scan for
half a second would stop the cluster.

## Numbers

On 50 million rows and 32 cores, `CREATE INDEX` on a text column took 4.5 s after four deltas of 10 million rows. Those took 2.25, 2.24, 1.89
and 2.18 s, and the four after it 2.19, 4.25, 2.34 and 2.19 s: a median of 1.03 times, with one slow delta that we did not explain.
On a decimal column, with other programs busy on every core, the build took 4.7 s, and deltas 2.23, 1.91 and 2.27 s before and 1.99, 1.99 and
2.10 s after.

These first runs did not show the aim of 10,000 lookups a second with p99 under 5 ms. [Later ones](lookups-of-every-shard.md) did.

| Run | Result |
| --- | --- |
| A quiet machine. Each transaction found a text value by key, with a further condition, and then its row by the index | 9,965 pairs a second of 10,000 offered; p50 2.8 ms and p99 47 ms for the pair |
| The busy machine, the lookup by index alone | 8,254 a second of 10,000 offered, so latencies grew without bound. Each row node spent about 0.2 ms on one |

On a row node, probing the filters took 15% of the time, and waking threads and sending replies about 45%. Answering on the network thread
when every filter says no is the next thing to try.
