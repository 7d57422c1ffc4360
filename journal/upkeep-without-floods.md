# Upkeep without floods

## The problem

On four simulated machines, [the last four of ten deltas](where-the-time-goes.md) took up to a second longer. The pacer had three cliffs:

- Every copy asks for its checkpoint after the same delta, so all had waited their 30 s together. They then ran three at a time and gave way to nothing.
- "One merge at a time" holds for a node. Twelve nodes merge on the same 24 cores, at the priority of the applies, from the eighth delta on.
- Only files in the write-back memory were synced in steps. One that had not fitted, and every file of a memory node with `memory_mb`, was synced whole: up to 75 MB on each of 16 nodes, ahead of a stage's sync.

## What changed

| | Before | Now |
| --- | --- | --- |
| Overdue checkpoints | All at once | One by one, round the copies once a minute |
| A checkpoint's pause for a commit | 1 s, or none | It shortens with the backlog, and with the wait |
| A merge beside a write | Full speed | A quarter, rising once it has waited 30 s. Not a memory copy's load, or its merge while memory is short |
| Files in the system's cache | One `fdatasync` | `sync_file_range` for 4 MiB at a time, with a yield point before each |

Slowing merges moves work from the commit's path into the gaps and, in a burst, past its end. It removes none: under endless deltas the wait grows until merges keep up.

Linux reports a failed write once. So a failed step stops the node, as a failed sync does; otherwise the final sync could succeed.

## Figures

One node of each engine, 8 shards, 3.2 million rows, and forty deltas of 640,000 back to back, about 1.4 s apart. Bytes are the nodes' own, from `/proc`, for a changed row; the stages are 69 of them.
One run each, at a load average of 160 to 220, so **times say nothing, and the effect on the worst delta was not measured here**. All engines had the right totals.

| | Bytes in each delta from the 22nd on | Deltas over 500 | All, until quiet |
| --- | --- | --: | --: |
| Before | 300 753 830 636 788 164, then 70 to 86 | 4, in a row | 257 |
| Gaps of the time left, divided by the queue | 69 203 352 70 230 368 83 277 230 370 126 412 280 569 595 686 246 70 70 | 3, in a row | 263 |
| **Gaps of a minute, divided by the queue** | 69 462 79 70 70 70 70 70 70 626 107 116 70 70 89 70 441 337 129 | 1 | 234 |

The first rule failed because a copy queues again at once. The queue never shrank while the time left did, so the flood came at the end instead. With 8 copies one checkpoint is an eighth of a node's backlog; with 16 it is half that.

The total falls because a file that is merged before its checkpoint is never written. It depends on the deltas' pace: one shard by itself writes 322 bytes with a checkpoint after each delta, and 286 with one after every tenth.
All three runs took 19 to 22 s to become quiet.

## The apply

One shard of the main job, with 24 chunks a delta, takes 129 ns a row in the row engine, 149 in memory, 188 in the column engine and 127 in the analytic one. That is 5.9 CPU-seconds a delta, which is the floor that we had estimated.
A small cluster on cores that were not all busy took the same, with under 6% of it in unoptimized code. So we take the main job's 10 CPU-seconds for the same instructions on hardware threads that are all busy.

Merging the chunks is half of it, and no method is over 12%. **Nothing was gained here.** These were worked out, and not built:

| Design | Why not |
| --- | --- |
| Merge the early chunks while later ones arrive | A second merge and packing, about 110 ns, to save perhaps 15. The cores are 80 to 90% busy then too |
| Apply the early chunks as a run of their own | Twice the runs, which reads and merges pay for |
| A sealer adopts its stage as its file | The same, with 24 runs a delta. It would save 70 of the 234 bytes |
| Stamp early chunks' keys before the commit | A pass over the segments' keys for each flush, to move a tenth of the apply |

## Merges

Over forty deltas they cost twice what the applies do. Shares are of a profile, against the packing, which did not change.

| Change | Row | Column | Analytic |
| --- | --- | --- | --- |
| Ties of short keys without a comparison; rows picked without a call for each; short strings copied in one pass. Not measured apart | 4% less | 17% | 8% |

A column-wise merge still copies each value three times between unpacking and packing. Merging only the keys and lives, and sending values from their bits to their places as `PackedMerge` does, might halve it.
