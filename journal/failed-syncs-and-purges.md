# Failed syncs, the redo log's stamp, and what a purge leaves behind

## A failed sync was forgotten by the restart

A failed sync stops the node. Linux then marks the pages clean and keeps them, so the next run read the stage back, found
its checksums right, synced it with success, and sealed it. The simulated disk now does the same (`failNextSync`), and
random runs inject it. Two tests failed before the fix:

| Test | Before |
| --- | --- |
| `FailedSyncTest`: one sealer's sync fails, it restarts and seals; then it loses power and the other loses its disk | An acknowledged write was gone |
| `RedoLogTest`: the same for a redo block | The change was reported as durable, and was gone after a power loss |

Random runs alone are a poor witness, since three or four holders and stand-ins nearly always leave another disk.

| Option | Verdict |
| --- | --- |
| Sync, drop the file from the cache, then read it (`LogFile.recover`) | Chosen. The order matters: dirty pages are not dropped |
| Copy each recovered log to a new file | Rests on no kernel behaviour, but rewrites up to 8 GB of stage at a start, and needs the room |
| Leave a mark before halting | The disk has just failed, and a sync may fail in the background after a crash |

Other files were looked at and are safe: engines' files, history files and manifests get their name only after their
sync, and a catalog member rewrites its Raft folder at every start.

## A redo block carried a later recovery's stamp

The count of recoveries was read when a block was written. It is now taken once, at the start: a recovery ends every run,
so that is the count under which all the run's changes were applied. The random simulation cannot show this, because its
ideal log has no recovery. `RedoLogTest` does, on the simulated disk and clock.

## Purged rows stayed in logs

A small write's rows are in the Raft log, in snapshots taken while it was pending, and in redo logs. On a quiet cluster
the first two kept them for ever, and the third for ten minutes.

Redo logs: the files that name a purged table are rewritten without it. Hurrying the checkpoints instead would have made
the time depend on the slowest copy of another table.

Ratis deletes only closed segments, and has no call that closes one:

| Option | Verdict |
| --- | --- |
| The leader logs one entry as large as a segment, then each member takes a snapshot and purges | Chosen: public calls only, 1.3 MB for each purge or burst of them, three steps 2 s apart |
| The same on a timer, whether or not anything was purged | Simpler, but stalls small commits on a slow network every few seconds |
| A change of term, which also closes the segment | An election for each purge |
| Calling `onSnapshotInstalled` on a running log | Races with appends |

Ratis applies its "keep the last N entries" setting to every purge, so that is now 0, and the usual snapshots are reported
as N entries older instead.
