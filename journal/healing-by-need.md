# Healing by need

## The problem

A machine lost in mid-write kept a delta out of some engines for 28 s. Time lines of four machines under traffic showed where that went: 11 s of waiting, then every table
with all its history in no order, then a tail of 15 s in which a fetch asked four dead nodes in turn. `await_applied` waited for all of it. A machine that flapped or ran a tenth of the
time was never healed, since any answer cleared its record. With 400 tables, under half of the copies had a new place after 79 s. A dead gateway held its tables for 6.9 s.

## One view of health

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When is a machine gone? | All its nodes have answered nothing for 1 s. A poll that is still open is followed by pings, so one lost message is no silence | Shorter timeouts for each node: one process does stall for a second, and several together hardly do |
| What heals then? | Only shards with pending changes. The rest wait by [the rent-or-buy rule](healing-soon.md) | Everything: each reboot would copy the machine. A whole table for one written row: the same, for a large table |
| When does a node ail? | Away for 40% of 45 s, with at most 8 s of any one absence counted; or behind on most of its changed copies, and not gaining | A plain share of time away: one long restart would count, just as the node is back. Latency of pings: a far zone would count |
| What if all are slow? | Every quick verdict needs most other nodes to be prompt, and most engine nodes among them | A majority of all nodes alone: idle gateways and members would outvote overloaded engines |
| When is it well again? | After 45 s, doubled for each relapse | At once: a node that holds nothing cannot lag |

The leader counts silence in its own rounds, so its own pause accuses nobody.

For a stranded write, the supervisor asks the other gateways what is in their way, and only while a gateway with an open write is silent. A waiter could have ended the write itself, but
then one cut link between two gateways would end healthy writes. A shared write keeps its 5 s, since nothing says whether its client is resuming it.

## Queues

The plan now lasts as long as the nodes and the survey of sizes do, and follows tables by identity. Shards that lie alike are judged once. Handovers have an allowance of their own, since
new places used to take all of it. A node has at most 256 copies under way, so a pressing shard is never far back. Pressing shards may borrow 30 s of the pace: at 50 MB/s the main job's would take 7 s to begin.

Balancing weighs them once too: with 1,000 tables at rest, the plan after each minute's survey took 1.9 s, and now 0.45.

Nodes still look at every copy for each report, and send the difference. Hooks at each place where a copy changes would save that, and one that was forgotten would keep stages for ever.

## The latest rows first

A copy with a high floor already refused older deltas. What was missing is that it must not count. It has a mark on disk before its rows, and reports a condition of its own: releases wait
for it and do not count on it, and no holder is let go for it. The history comes by a second rebuild at the copy's own delta, so that it never goes backwards.

That copies the latest rows twice, so it is done only for over 32,768 ended versions. **Wrong at first:** the test for that fetched whole rows, which at a small size was most of the history. It now reads keys.
Adding history to a copy in place would avoid the second pass, and needs a new call in each of nine engines.

## `await_applied`

Scripts use it after `SET (engines)` and after a restart, with a delta of any table. So it still waits for every copy on a node that is up, and for earlier changes everywhere. It skips only shards that all
copies had applied before their node was lost, which is no different from losing it just after the call. **Wrong at first:** it waited for every shard of the delta's table, and so 10 s for those that a small delta had left alone.

## Measured

The host's 24 cores had a load of 100 to 240 throughout, and each figure is one run. So they show timers, and not speeds. The steps were not timed one by one.

| | Before | After |
| --- | --- | --- |
| 3 million rows and deltas of 600,000 on three machines, the leader's frozen 1 s into a load: from its start until in all engines. Usual deltas took 2 to 4 s | 27.1 s | 13.2 s. Rebuilds began 2.3 s after the loss, and the rest was their work |
| The same with the first test for history, while usual deltas took 4 to 8 s | | 18.8 s |
| The fault test's `machine-lost`: a delta in every engine; every shard moved | | 3.1 s; 13.9 s |
| A frozen gateway's table is free | 6.9 s | 0.8 s |
| Shards have left a machine that flaps; runs a tenth of the time; loses half its packets | Never; never; not tried | 31 s; 36 s; 41 s |
| 400 tables, 34,000 copies lost | 47% placed after 79 s, and reads stalled for 3.4 s | All struck off within 30 s, and the reads' p99.9 was 0.15 s |
| The idle leader with 400 tables | 0.86 of a core | 0.11 |
| With 1,000, over 65 s soon after they were made | | 0.15, where the goal is 0.1. It was not profiled |

All "before" figures but the first are from the earlier trials, on four machines and eight cores. The goal of 10 s has not been shown, and nothing was timed at full size.

The simulation's own JVMs turned out to run at format 3, since only JUnit's adopted the newest. A referee that listened for the new reports heard none.
