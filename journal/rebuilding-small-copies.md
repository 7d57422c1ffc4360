# Rebuilding small copies

## The problem

Late in `torture --seconds 1800 --seed 61027106` on 8 cores, a row node took about 125 s to get its 320 small copies back, against a
limit of 120. Its logs were lost. We guessed at what piles up in half an hour: history, deltas, and a thousand dropped columns.

That guess was mostly wrong. With `--faults WIPE_ENGINE` on four cores, the very first wipe, at delta 6, took 41 s for 128 copies.
`/proc/PID/task/*/schedstat` showed why: the node's two write threads had run for 1.9 s and waited 57 s for a core.

- A small rebuild is a chain of about eight syncs and round trips. It ran on the threads that give way to all else (nice 10, long
  slices), and on a full machine each wake-up of such a thread waits tens of milliseconds.
- A node rebuilt half as many copies at once as it has write threads. On 8 cores with 9 nodes, that is one.
- After a rollback, copies that opened asked for a checkpoint, which took the copy's lock and then queued for a thread of nice 19.
  A rebuild of that copy waited for the whole queue: ten copies ended 20 s after the other 164.

Age matters only in that it fills the machine.

## Options

| Option | Why not |
| --- | --- |
| No niceness | Large applies and rebuilds must give way to lookups |
| More rebuilds at once, on the same threads | They are two or three, and small applies need them too |
| Find a copy's size first, and fetch again in the right queue | Doubles the fetch of a copy of a few megabytes |
| **Fetch ahead up to 512 KiB, and let the size choose the threads** | Chosen. No byte is fetched twice |

Versions that end within that go to the threads that wait for disks, at ordinary priority, two to eight copies at once by the heap.
Catch-ups do the same. Packed size decides, since a table that has had a thousand columns unpacks to 9 KB a row of NULLs.
A checkpoint now takes the lock only once it has a thread.

## Measured

Nine nodes and the fault test's clients on four cores, from the node's first rebuilt copy to its last:

| | Before | After |
| --- | --- | --- |
| 128 copies, at the start | 41 s | 2.2 s |
| 320 copies, with 500 to 1,000 dropped columns | About 40 s | 5.8 to 8.7 s, over four wipes |

The second column was taken before the change to the lock, which was not timed by itself. A wiped column node with 600 tables
rebuilt its 38,400 copies in 57 s on four cores, its start included.

## What does grow with age

`Table.everyValueId` sorted its result once for each past schema, and now makes one pass. Each change of columns still encodes every
schema of every table, on every node, to check their bound of 16 MB. With 700 dropped columns, under a flood of `ALTER TABLE`, that was
about 6% of a core on each node.
