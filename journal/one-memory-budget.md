# One budget for what requests make a node hold

## The problem

Thirty minutes of the fault test ended a memory node with a heap of 188 MB. Heap dumps of a like failure had 93 MB of
open cold readers and 38 MB of cached indexes. Separately, 2,500 connections that each sent `count(*)` ended a gateway
with 158,000 threads, and so did an `IN` list over 45 rows of 7 MB. Each use had a limit of its own or none, and the limits
counted stored bytes or a flat guess.

An earlier guess, fewer write threads on a small heap, had not been the cure.

## What changed

| Use | Before | Now |
| --- | --- | --- |
| Cached stages, arriving stages, scans, cold indexes | Four counters, which allowed 3/4 of the heap and 8 MB of indexes as stored | Parts of one `MemoryBudget` of half the heap, each with its own cap too |
| A cold file's columns | Every column that the table ever had: 1,000 in the fault test | The living ones, and dropped ones that have a value in it |
| An open cold reader | Its whole index, window and decompressor, for a flat 1 MB a scan | Only the scan's groups and columns, charged with its batch |
| Statements that scan | No limit | 8 to 64 begin at once. Each shard's read is charged 16 KB, an estimate |
| A list of keys | Up to 16 MB from each of 64 shards at once | 9 MB shared among the shards, then the rest one shard at a time, all charged |

The parts add up to more than the whole on purpose. Disjoint shares would have halved the stage cache, which serves
lookups during every large write, for the sake of scans that are seldom running then.

## Options that were weighed and not built

- Choosing a cold file's columns from the schemas of its range. A version that ends in the range may have begun under
  any older schema, so with history kept for ever that is still every column. The data has to decide, which is why a file
  is now laid out at its end.
- A turn for each shard's read instead of each statement's. Waiting statements would each get a few turns, and all of them
  would hold their half-finished scans.
- Admitting scans by free memory. Paused cursors hold theirs for as long as their clients like, so a waiter could
  wait for ever. A turn ends with the shards' first answers, which no client can delay.
- Starting a list of keys with one key and doubling. Every short list would have paid further round trips. The executor
  instead quarters its step after a refusal, and so wastes work only where rows are very large.

On a gateway of 256 MB, 600 simultaneous `count(*)` all succeed, in 8 s with their logins on four shared cores.

## What is still outside it

The engines keep their own allowances, of a third of the heap. Merging a stage, writing a cold file and replies to
single-key lookups are bounded by threads and turns, not counted. An ordered scan of history holds one batch for each cold
range, so over thousands of large ranges it is refused with 53200, where a merge in passes could have answered.

`memory_mb` still covers only the heap and the memory engine's rows. Making it the whole process's limit would shrink every
configured heap by about 40%, so the manual says instead how to size a container.
[Resident memory](resident-memory.md) has later measurements, and [large rows](large-rows.md) what else is now counted.
