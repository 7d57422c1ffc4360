# Materialized views

**Problem.** A report of 600 groups over 50 million rows takes 0.4 s, and grows with the table. The aim was 10 ms, exact at every delta, for at most 15% more on a delta
and nothing on a table without a view.

## Where the result lives

Only the last of these was built.

| Option | Verdict |
| --- | --- |
| A hidden table, written by the same commit | Every commit would read the old rows, which blind upserts now avoid, and small commits would all meet in the same few groups |
| A hook in each copy's apply | An apply has only the new rows. Finding the old ones there would be paid by all four engines, before the delta counts as applied |
| A follower beside the copies, which scans the versions that changed | No hook at all. Only one engine pays, after its apply. Chosen |

A summary is a function of a copy, a program and a delta, and nothing else. So the catalog holds only the view's text and a flag, and each read carries the program.
Storing programs would have made the executor's expressions a stored format, and a stored program goes stale when an enum gains a label, a table is rebuilt or a reader has another
time zone. The price is that a node which has restarted learns of a view from its next read, which then takes as long as the query. Summaries are not on disk either.

The planner treats the view as any other, and only marks its scan. The executor matches the bound program against the view's at run time. A fence around the GROUP BY would have been simpler,
but a view with too many groups would then scan the whole table for `WHERE key = 5`, and would raise errors that its query does not.

## Subtracting exactly

A sum of numerics has the greatest scale of its terms, NaN cannot be subtracted, and a group shows one spelling of `1.0` and `1.00`. Instead of three new accumulators, a group is
kept in parts that agree on those things, and a part goes with its last row. The gateway merges repeated groups anyway.

`min` and `max` keep eight values with their counts. With one, a delta that changes 0.3% of the rows would take about one of 300 groups' extremes in each shard, and so force a scan of most shards.
With an object for each value, a view of four extremes took 7.4 s to make against its query's 2.0 s. They now lie in flat arrays, which was not timed again.

## Numbers

On three busy cores, with 50 million rows in the column engine:

| | View | Query |
| --- | --: | --: |
| 600 groups | 6.5 ms | 374 ms |
| The same, right after a commit of one row | 6.8 ms | |
| At a delta four large ones back | 24 ms | |
| 4,800 groups; after a commit | 8 ms; 22 ms | 769 ms |
| 38,000 groups; after a commit | 42 ms; 78 ms | 1,542 ms |
| By origin and destination, which is not kept: the try, and then each read | 8.5 s, 4.6 s | 4.4 s |
| CPU to follow a delta of 10 million rows | 0.9 to 1.3 s | 1.2 s |

The guess that following would be much cheaper than scanning was wrong for a delta of a fifth of the table, since its ended rows lie in every chunk. It is still a few percent
of what the delta costs. A follower gives up and scans once it has read changes for half of a shard's rows.

At first every read waited for a lagging column engine for as long as a scan takes. Now only the first does, since another engine has summaries after it.

What is left of a read is spread evenly over the gateway's code, much of it not yet compiled in the first few hundred reads. No warm-up covers it.
On 30 million rows, in two runs of which the host took 3% and 12%, the first three sets of 300 reads had means of 13.0, 11.9 and 8.1 ms, and of 15.1, 11.5 and 7.6 ms.
