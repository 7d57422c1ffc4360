# Bugs found in review

## Chunks queued for a slow disk without bound

An engine node put every `stage` request in its pool's queue. The gateway limits what a node has not
acknowledged, but a request stops counting at its timeout of 20 s, while it still waits on the node.
So a disk slower than that allowance every 20 s would fill the heap and stop its node. Found by
reading. The node now refuses chunks while a quarter of its heap is waiting, and fetches them
from its peers later (`StageServerTest`).

## An absent node could make the catalog's state too large to send

A node that starts gets the whole state in one message of at most 64 MiB, and stops if that fails.
The state lists each unreleased change of each shard, and we bounded only the writes, at 20,000.
With one node away, 20,000 writes to all 64 shards of one table encode to 66.3 MB, 99% of the
limit, and writes to two tables pass it. Stages now count as over budget at 400,000 changes of
shards too (`ReleasesTest`).

That removes the likeliest cause, not the limit. A live but slow copy still has two minutes' grace,
and cold files, dropped tables and old schemas add to the state as well. The cure is to send it in
pages.

## A stray file stopped a node's start

Every name in `stage`, and among an engine's copies, was parsed as numbers, so a `.DS_Store` was a broken
invariant. Other names are now left alone. Tests: `StageServerTest`, `RowEngineTest`.
