# Syncs and slow disks under Ratis

## What it does not sync

From the source of Ratis 3.3.0:

| Step | Synced | Not synced |
| --- | --- | --- |
| A new segment (`StartLogSegment`) | Its header | Its name |
| A finished segment (`FinalizeLogSegment`) | Its entries | The rename |
| A cut log (`TruncateLog`) | Nothing | The cut, the deletions and the rename |
| The term and vote (`AtomicFileOutputStream`) | The new file | The rename |
| A received snapshot | Nothing | Its bytes and both renames |

The start gate covers one member that forgets. It does not cover all of them forgetting the same
segment's name in one power loss. The cut is the subtle one: if the rename survives and the cut does
not, the overruled entries come back in front of the acknowledged ones that replaced them.

Ratis calls the state machine's `flush` on its log thread just before each sync, so `RatisFolder`
lists the folder there and syncs only when the segments' names have changed. Votes are synced in
`NetworkRpc`, through which every one passes. A term that was only heard in a heartbeat is not synced:
the members that voted in it have it, and the gate raises a term to that of the last entry.

The folder of snapshots is missing for a moment between Ratis's two renames. A member that loses
power there counts as damaged, and copies the state from the leader that was sending it.

## Slow disks

Ratis sends a follower one append at a time, and a leader steps down when no majority has answered
within the longest election timeout, 600 ms. A candidate also gives up on its votes after one timeout,
and each vote takes a sync. So slow disks did more than depose the leader: no election could succeed.

| Option | Why not, or why |
| --- | --- |
| Longer fixed timeouts | Every failover pays, and some disk is always slower still |
| A ping beside a slow append | Keeps a leader, but does nothing for elections |
| Stretch both ends of the range | Ratis reads them one after the other, and fails if they cross. The lower one also sets the heartbeat, which a follower with a quick disk still expects |
| Stretch the upper end by what votes and appends took | Chosen (`Pace`). Ratis has no setter, so one field is replaced by reflection; a release that moves it fails every test at once |

The first slow sync can still cost one election. `SlowDiskTest` holds every vote and append for 700 ms.
Without the stretch, no leader was elected in its 60 s.

## Closing while a snapshot loads

`ErasureTest` failed once in the whole suite: Raft did not stop within its 20 s. Forty copies of the test side by side failed 7 runs of 116.
Threads dumped after the failure pointed at Ratis's log worker, which was only the last and harmless step. Dumped during the wait, they showed
the cause. The member had just been sent a snapshot and was fetching a file of the history from two members that had fallen silent, at 10 s each, on the
thread that closing joins. That thread now looks every half second whether it has been told to stop.
