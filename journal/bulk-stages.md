# Where a large stage goes, and in what order

## Two disks, not four

Stages were 144 of the 606 bytes written for each changed row: 36 on each of four holders. A commit needs two disks. The
other two synced just after it, and deleted the file once every copy had checkpointed.

| Option | Verdict |
| --- | --- |
| Write, but do not sync | Keeps the copies into the page cache, and the kernel writes the pages after 30 s anyway |
| Do not send to the others, and let them fetch | The same bytes on the wire, after the commit rather than before |
| Keep the chunks in memory until they are applied | Taken. What does not fit the stage's cache is written, unsynced |

That leaves 72 bytes a row: after 60 million rows, stages took 2.0 GB on four nodes, against 8.0 GB on eight at c05cd8d, which
also releases them later. What it gives up: until a third engine checkpoints, two disks hold the change and not four.
So `StageKeeper` writes the stage after all once a sealer is down, is leaving, or has started again since the write opened,
because it may have come back empty. A node still counts such a stage toward its budget. Otherwise it would put off its
checkpoint while the sealers' disks filled.

The others write before the commit only if the sealers take over a second. That was 0.3 s, when it cost only a sync. A node that
answers "still syncing" is now counted on for four seconds. Before, its first such answer brought in stand-ins, each of which
fetches the whole write, just when the disks were overloaded. Both times are judgements, and were not measured.

Frames of rows now arrive in arrays that are used again; allocating them was about 55 ns a row of the engine nodes' time in a
young heap. A chunk is still encoded once for each holder (15 ns a row in all), and copied twice more by a sealer (15 ns).

## A loss that was not this change's

One simulation seed in 700 ended with a change that no node had. Stages in memory were the suspect, but the write had three rows and
both sealers had synced it. Both were being removed, a power cut followed the commit, and `Departures` let a leaving node go as soon
as it was down, whatever it had sealed; c05cd8d had the same rule. It now waits for the release. The price is that a dead node's
removal can wait for another absent holder of the same shards, until that returns, is removed or is replaced. The catalog checks
the same when the removal runs, since a commit can land between the supervisor's look and its entry.

## Taking turns

A bare relay on sixteen machines showed that a read's tail during a write is bulk bytes queued in the network. Two bounds were
built at once: one in the transport, and one here that timed echoes beside the chunks (7dd41f4f). The transport's covers every
large request in finer slices, so this one was cut down in 4b6bb38 to what the transport cannot do. `ChunkQueue` gives the
writes turns, keeps a smaller write from waiting behind tens of megabytes in one connection, and lets `Quorum` tell a node that
is being held back from one that is silent. The transport's bound was [later removed](reads-beside-a-write.md#across-machines).

What a model of one link (`ChunkQueueTest`) showed:

| Tried | Result |
| --- | --- |
| Resizing the window at every sample | A link of 245 MB/s and 40 ms was 57% used. It now changes once a round trip |
| Each node's own shortest round trip as the floor | A node first timed under load takes the queue for distance: waits of 117 ms at 35 MB/s. The floor is now the shortest to any node |
| A receipt sent behind each message | Not run: bulk calls alternate between connections, so it proves nothing. A node's push-back became a pause in its reply instead, which frees the window |

On loopback nothing is queued. Ten writes at once were not measured for this entry.
