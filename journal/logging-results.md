# Logging results, not requests

## The problem

Every member and every node ran every rule on every entry. So a mended rule had to keep its bug for old entries, and for nodes of the older
release. Tests of the version grew from 9 lines at e2aff47f to 76 at 878c1505, and most fixes held only once the version had risen. Designs were
given up for it too ([one-identity.md](one-identity.md)). A small commit's rows went to every node, and each refusal cost an entry and two syncs.

## What an entry holds

| Option | Verdict |
| --- | --- |
| An entry kind for each change, written by hand | Every new rule needs a new kind and a version, which is the old problem again |
| `Draft` records its own `put`s | Rules assign its fields directly, and nested records would go whole: a table is 64 shards and all their pending changes |
| The changed top-level records, whole | The same: a one-row commit would log its whole table |
| **A difference derived from the records' declarations** | Chosen. A new rule or component needs nothing |

The difference stops wherever two states hold the same object. Two things would still have cost in proportion to the state:

- **Maps.** PCollections cannot compare two versions of a tree. `MapChanges` walks both and skips shared subtrees, through four private fields.
  A test bounds its comparisons, and fails if the library changes. `readsAs` and `Publisher` went through every table for each entry, and now use it too.
- **Pending changes.** Two windows on one `ChangeList` array give what left and what joined, without looking at the elements.

## Deciding ahead of the log

A write's id is its entry's index, so the rules need the index before Raft gives it.

| Option | Verdict |
| --- | --- |
| Run the rules inside Ratis's append, which knows the index | Not built. That is under the server's lock, so a slow definition would stop heartbeats. The simulation could not run it |
| Ids that are not indexes | Not built. Proofs, recoveries and engine nodes' disks all compare the two |
| Wait for each commit before the next decision | Not built. One entry for each round trip |
| **Guess the index, and let every member check** | Chosen |

A result names its term, its index and the serial of the result before it. If any is wrong, every member voids it, and so each one that was decided on it.
The leader's guesses thus affect only time. It is a serial, and not an index, because a lost entry's index is used again at once.
The simulation's log steals the index of one append in 400, and loses another.

Small writes are decided on the network thread, and all else on a thread of its own, since a large definition would hold up probes.

## Refusals with no entry

A refusal needs two things that its entry used to give.

- **It must be current.** A deposed leader would refuse by an old state. So the answer waits for the earlier results, and for a round of probes that all waiting refusals share.
- **It must be final.** A copy that is still on its way could be accepted by the next leader, after the client was told no. So only a first attempt goes unlogged.
  A repeat that joins a first attempt at the leader does not take over its refusal, for the same reason.

## The second zone

A commit that missed its second zone used to run again as a refusal, and the later entries ran on that. Results cannot run again. So the verdict refuses every result
between the first that missed and itself. Members remember those refusals with the verdict's index, so that a retry at a new leader also waits until that is in two zones.
The next change begins a new stretch of the lineage. Only entries that make a delta now await a verdict, since the leader knows which do.

## Own rows only

Rows travel beside the difference, so the feed can leave some out without reading it.

| For a shard that moves to a node | Verdict |
| --- | --- |
| The move's entry holds the pending rows again | Refused when it matters most: with a node away they may be 100 MB |
| The node fetches the whole state | Megabytes for each batch of moves, on each node |
| **The feed adds them to that node's copy of the event** | Chosen. Over 4 MiB it sends the whole state |

Only leaves of the feed's tree are spared rows. Parents need their children's, and the first six engine nodes are kept whole, because a recovery
takes the entries that its log lacks from a running node. So a cluster with six engine nodes or fewer saves nothing, and a large one about five nodes in six.
The size up to which a commit carries its rows has not been raised yet.

## The freeze

`catalog.format4` is a copy of the rules and of placement, about 9,000 lines, and `FrozenRulesTest` pins its text. It is a package and not a Maven module: it needs the state's
records, and the client needs it, and those two share a module. It still calls those records' own methods, which nothing freezes but `ReleasedFormatsTest`.

The live rules lost every test of the version, `Format2Definitions` and `MissedCommits`. Six places choose between the two: `Rules`, three in `RestoredState`, and two in `Branches`.

`Divergence` stays, against the review's advice. The leader keeps the state that its rules made and the others derive theirs, so it is what would find a bug in the difference.

## Figures

One-row commits with 40 bytes of row, in one JVM, hot. CPU time of the thread, over 20,000 commits.

| | 1 table | 1,000 tables |
| --- | --: | --: |
| Before: decode a request and run the rules, on every node | 3.1 µs | 3.9 to 5.0 µs |
| Now, the leader: rules, difference, encoding | 5.9 to 7.7 µs | 7.3 to 9.5 µs |
| Now, a node: decode and apply | 3.0 to 4.0 µs | 3.3 to 4.4 µs |
| The entry, before and now | 121 and 207 bytes | The same |

A `CREATE TABLE` of 64 shards logs 2,405 bytes with one table, and 2,431 with a thousand.

Two clusters of seven nodes ran at the same time, one client each, on a machine whose load was 58 to 190. Only the ratios mean anything. CPU is the whole process's, compilers included.

| `UPSERT`s in a round | Median, before and now | The leader's CPU for each | A follower's |
| --- | --- | --- | --- |
| 12,000 | 3.10 and 3.23 ms | 2.65 and 2.85 ms | 1.86 and 1.81 ms |
| 12,000 | 2.28 and 2.56 ms | 1.90 and 2.19 ms | 1.20 and 1.28 ms |
| 4,000, the worst of four for CPU | 3.03 and 3.39 ms | 1.82 and 2.43 ms | 1.15 and 1.34 ms |
| 2,000, with 1,000 tables | 2.96 and 2.91 ms | 2.29 and 2.53 ms | 1.56 and 1.16 ms |
| 2,000, with 1,000 tables | 3.89 and 3.92 ms | 3.52 and 3.38 ms | 2.30 and 2.06 ms |

The leader sent 2,260 bytes for each commit before, and 2,760 now.

**This is no gain in speed.** The guess that nodes would save much was wrong: the rules of a small commit were never dear. The leader costs more than the
4 µs above explain. Cold caches and compiling are the suspects, and it has not been profiled.

## Checks

- The simulation holds each decision against its logged result, and against the frozen rules (`SideBySide`; [what it excuses](steady-suite.md#what-the-frozen-rules-excuse)). Every test of the rules has a follower that gets only results.
- A rolling upgrade of 13 nodes from 878c1505 under writes, then the rise of the version and two kills of the leader: all 5,139 acknowledged rows were in each engine,
  a contended counter equalled its 1,636 acknowledged updates, and the only errors were the gateways' 57P01.

## What failed

- A member that has only applied results can hold a plain empty map, which the rules copy into a tree. So a new leader's first entry looked like a change of every read. The simulation found it.
- The last part of a move to the cold store turns all its parts into a range, so its result held them all again and could be too large for good. `HistoryDiffer` names them instead.
- A definition is in its result twice, for the state and for the history. So results may take 7 MiB, where requests take 3.
