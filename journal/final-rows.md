# One definition of a write's final rows

**Problem.** A `COMMIT` added rows to its write in three ways. `Refold` and the foreign keys' actions opened streams in the catalog, as statements do. `Settlement` sealed the stage,
added rows in a special stream, and sealed it again. A write can be resumed at any point of this, and each way needed its own repair:
[late settled rows](bugs/late-settlement-spoils-a-stage.md), [a stage that no longer matched](bugs/resumed-commit-fails-after-settlement.md),
[merged rows that hid a part](bugs/merged-rows-hide-a-late-part.md). The actions had none, and [lost a row](bugs/late-part-lost-to-on-delete.md).
All four have one cause: rows that were computed from the write as it stood outlived that moment.

## Options

Only the last was built.

| Design | For | Against |
| --- | --- | --- |
| Refuse every part once a `COMMIT` has begun | A few lines | The catalog must hear that it has begun: one more entry for every load. The false 23503 stays |
| The catalog records each stream's kind, and drops the derived ones at a resume | Explicit | It must keep each one's manifests apart from the sum. Two entries for each action. New records, so it holds only after `cluster upgrade` |
| The commit lists the streams that count | Nodes need no other rule | A list for each shard, as long as the write has parts, in every commit and on every node's heap |
| **Derived rows stay out of the catalog until the commit, in a stream named after the owner's epoch** | A failed `COMMIT` leaves nothing to undo. Manifests can already discard streams, so no record changes | The kind is still told from the stream's number, in one class |

## How it works

`Write.freeze` takes the statements as they stand, and `FinalRows` owns all that follows. The folded rows and the actions' go to stream 2⁶² + epoch, and reach the catalog
as the commit's own manifests. Only the present owner can commit, and every earlier owner has a smaller epoch. So two ranges discard all that those have sent or ever will.
A write that was never resumed lists nothing.

- **Each shard is folded once.** Before, a table with computed defaults had its keys read back by the gateway, once more if it had parts to merge, and then by a node.
  The gateway's one pass now also finds the NULLs that only the node's did.
- **No seal comes before the fold.** It had served to give one node the whole stage. If no holder has that, the gateway folds the shard from several.
- **A seal ends its owner's rows.** A sealed stage takes only a later owner's derived stream, and streams that the catalog has open. From version 5 that includes parts.
- **A read leaves out the streams that opened after it began.** It went by their numbers, which are low for parts, so a later part's chunks could keep it from ever adding up. That was found by reading.

We kept the fold on the nodes, though the gateway's alone would be less code: it would bring every key of a partial load back over the network. Gateways of format 4 need that call too.

## What stays for format 4

A node still takes a first owner's settled rows after its seal, and leaves out surplus ones as it applies a commit. A read still refuses a part that follows such a gateway's merged rows.

A node of format 4 that an interrupted `COMMIT` has sealed with derived rows refuses the next owner's. So during a rolling upgrade such a write may get 55000, with nothing saved.

## Figures

CPU-seconds of all nodes for a load of 3 million rows in four files, until every engine has applied it. One gateway, and the row, column and memory engines. Both builds ran side by side,
each with three loads, at a load average of about 50. Stolen time was not recorded. Checkpoints fall into some samples, so only a large change would show.

| Work | At 878c1505 | Now |
| --- | --- | --- |
| Whole rows | 4.5, 10.9, 8.1 | 5.3, 11.0, 5.7 |
| Leaving out a column with a constant default | 10.2, 15.6, 20.6 | 10.0, 19.8, 18.9 |
| Leaving out one with a computed default | 9.0, 14.1, 14.4 | 8.2, 10.6, 7.3 |
| One transaction of 20,000 one-row statements that name other columns in turn, once | 38.6 | 44.7 |
| The same, with `write_id()` before its `COMMIT`, once | 21.3 | 24.3 |

A load of whole rows asks the catalog for a fresh state twice at its `COMMIT`, where it asked three times.

A gateway was paused at a random point of `COMMIT`, and the write resumed with more statements or a late part. Of 394 writes, 247 were resumed in time, and all of those committed. Every engine equalled the model.
With one gateway and one engine node of each release, 77 writes had no wrong row either, and 8 were refused.

## Changes of some columns before `write_id()`

They are merged with a part only if each has a stream of its own, which costs a chunk for each shard that it touches. So only the first 1,000 got one. Now 50,000 do, as many as a write may
have patches. A write that ends unshared packs those that it has not yet sent together again. Beyond the limit `COMMIT` still gets 0A000 for a key that a part has changed too.
