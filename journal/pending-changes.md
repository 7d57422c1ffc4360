# A bound on pending changes

## The problem

With one engine stopped and twelve clients sending 300-row COPYs, nothing was ever refused. A memory node of 1,500 MB died at
10,600 commits, and a catalog member of 500 MB at 15,500 and again at each restart. A 300-row write touches all 64 shards. Each
pending change cost the catalog 400 bytes of heap and a node 900, and only bytes on disk pushed back. The limit of 400,000 changes
merely asked the supervisor to release; where it could not, they grew on.

## Where to refuse

| Option | Verdict |
| --- | --- |
| Each node refuses stages when its own heap fills | Rows that commits carry never pass a node's stage, and catalog members hold no stages |
| Gateways wait while their copy of the state is large | Not exact: thousands of waiting connections all see room at the same moment |
| The catalog's rules refuse the commit, and gateways wait for room first | Chosen. Exact, and the same on every member |

Each node reports its heap in the entry that starts it. Entries of format 1 report none, and with no heap known nothing is refused,
so an old log replays to the same deltas.

One limit for all tables would let a table with two dead holders stop every other. A fixed share for each would waste the room when one table
is busy. The rule is that of shared buffers in switches: a table may add while the total plus its own part is under the limit. One stuck table
gets half, and n of them n/(n+1).

A live but slow copy used to have two minutes of grace before it was passed over. With writes held back that would be two minutes of
55000, so a full backlog gives it 10 s. That is affordable only because a copy that is passed over now catches up by what it missed.

## One record for a write, or one for each shard

We meant to keep one record for each write, with a mask of shards. It was not built. Reads, catch-up and releases all ask a shard for its own chain of
changes, and a record that is stored once but reached from 64 lists needs a second form of the state for snapshots. Instead a commit's changes share
their lists of sealers, and a release updates a write's count once and not 64 times. Replaying commits and releases takes 3 to 12% of a node's CPU
in the sweep, so the single record would gain little speed. It would let about five times as many middling writes wait for an absent node: the default cluster
passes one over after about 2,000 writes to all shards of one table, or 3,500 to eight tables.

`BacklogTest` offers writes with one of two holders away, and with one of four, under a small heap; the fault test's `overload` does it with real processes.
