# A node's heap and collector

Reads need a p99 of 2 ms during a load, so nodes use ZGC, whose pauses do not grow with the heap.

The first sizing shared 70% of the machine among the nodes, as maximum heaps: 6.2 GiB each on 125 GiB.
We assumed that a maximum costs nothing until it is needed. ZGC fills what it is given, in shared
memory: with one loaded cluster and some test clusters running, shared memory reached 107 GB and the
machine thrashed. Heaps are now capped at 3 GiB for a shared machine, with a soft limit of two thirds.

The choice of collector is not settled. Four threads allocated 12 GiB of arrays of 4 KiB to 2 MiB in a
3 GiB heap, once each, on that thrashing machine, so only CPU time says anything:

| Collector | User + system, s |
| --- | --- |
| ZGC | 5.8 + 4.1 |
| ZGC with a soft limit of 2 GiB | 6.9 + 9.0 |
| Shenandoah, huge pages | 3.6 + 3.0 |
| Generational Shenandoah, huge pages | 3.8 + 2.8 |
| G1, 5 ms goal, huge pages | 3.7 + 2.8 |

On a real cluster that advantage did not show. Three loads of 2.5 million rows, with no readers and a load
average of 80 to 90, cost the nodes 170 s of CPU under ZGC and 193 s under Shenandoah. So ZGC stays.

ZGC gets no huge pages where the kernel's `shmem_enabled` is `never`, as it is on the reference machine.
`main-job-speed.md` has the comparison on a quiet machine.

## Starting on two cores

Started all at once on two busy cores, the 13 JVMs took 64 s and 116 s of CPU, much of it spent by nodes
asking for a catalog that they were keeping from forming. Starting the others only once the catalog serves
took 32 s and 52 s of CPU (one run each, on a shared machine). With a core for each node they still start together.

## One budget for a node's scans

Memory nodes with heaps of 188 MB died in the comparison with PostgreSQL. One scan thread for each 64 MB of heap hid that: seeds 1158
to 1161 then passed. With 32 threads put back, both nodes died again, and we took heap dumps. We had guessed at groups, cold files
and the collector's large pages. The dumps held no group and no cold reader. One had 55 scans open and 34 running, for a join whose
small side travels with the query: each scan had its own 700 KB of request, a decoded copy, and a hash table of about 0.5 MB for each
*use* of a column of the small table. 158 MB were live.

So the uses of one small table now share a hash table, and all that a scan keeps counts against one budget, the gateway's
`ClientMemory` (now `MemoryBudget`). Three things shaped the rest:

- A scan cannot simply wait for memory. A gateway reads shards in turn or merges them, so the scans that hold the memory may be
  waiting for the very one that waits. An ordered scan can be resumed after its last key, so one that cannot afford to rest is closed.
- An engine does not say what a batch will take. That part is bounded by turns, and not counted.
- Requests that wait for a turn would fill the budget and starve those that have one, so they have a quarter of it to themselves.

The first version failed its own test twice. Six joins at once got 53200 where they should have waited. And a top-N of long strings
still stopped a node of 150 MB. We took the cause to be a sort's buffer being counted once though it doubles as it grows, and
expressions of up to 16 MB; rows now count three times, and an expression gets 8 MB on so small a heap.
