# Getting a burst of large writes past a slow disk

## The problem

Ten deltas wrote 14 GB of stages, 22 GB of engine files and 12 GB or more of merges. The disk throttles after about
20 GB (`main-job-speed.md`), so from the sixth or seventh delta some commit waited 8 to 18 s. Only the stages have to be
on disk for a commit.

## Options

One run each of ten deltas, on idle machines of one kind.

| | Worst of ten | |
| --- | --- | --- |
| As it was | 20.3 s | |
| Put off checkpoints and merges until a lull of 1 s | 20.4 s | The quicker engines saw a lull in every delta. Besides, the system writes dirty pages out by itself past about 10 GB. |
| A lull of 4 s, and engines hold new files in memory | 5.0 s | Until the last two deltas, the disk saw only stages. |
| The same, with memory made ready ahead and more cores spared | 3.4 to 3.8 s | Three runs |

Not built:

- **Only two holders keep the stage on disk.** That halves the stages, but leaves two copies and not four for up to a minute.
- **Priorities for the disk.** The queue that hurts is in the host, beyond the guest's scheduler.
- **Each engine's own memtable.** `WriteBackDisk` does it once for all four, under the `Disk` interface, whose contract already
  lets unsynced bytes be lost. The simulation runs on it with 16 KiB, so files both stay and overflow.

## What it costs

The work is moved, not saved. After a burst the engines write 22 GB, a node at most 4 MB at a time so that other syncs get
through. At 400 MB/s that takes a minute, in which scans are slower and the stages still take room: 30 s after the tenth delta the
four engines' folders held 48 GB, against 34 GB when settled. A burst that never ends runs at the disk's speed, as before.
Kestrel's deltas come two minutes apart, so each is checkpointed a few seconds after it is applied.

That peak showed two mistakes. A node waited as long as the free disk was twice its own stages, forgetting its neighbours and
what it held in memory; it now wants twenty times. And every copy merged before any freed its inputs; each now checkpoints right after a long merge.

## Fresh memory

The same job took 4.4 s a delta on a new virtual machine and 2.7 s when run again there, with 20 s more system time. The host
gives a page to the guest at its first touch. So the memory engine and the write-back pool take memory ahead, during upkeep, in
huge pages, and from C so that no safepoint waits for a fault. Synced stages are dropped from the page cache, so the next rows use
the same pages. The price is a larger resident size, within each node's share.
