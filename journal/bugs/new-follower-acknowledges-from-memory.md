# A follower acknowledged an entry that was not on its disk

**Found by** the model tester of the core, as a side of `new-full-members-resume-and-lose-deltas.md`. Fill both followers' disks under small UPSERTs, then lose
the leader's disk and give the followers room. Row 766 had been acknowledged, and the table ended at 765.

**Cause.** Ratis puts an entry in its cache before it writes it, and leaves it there if the write fails. The leader sends the append again at once, before the member has closed
Ratis. `SegmentedRaftLog.appendImpl` finds nothing new to write, so the reply is a success, and the leader commits.

**Fix.** No answer leaves a member whose log has failed (`Inbox`), and no success goes beyond the flush index (`Appends`). The second alone would not do: after a failure, Ratis takes
cuts and writes below its last written index as done, and its flush index is then of the entries that were cut.

| Also traced | Result |
| --- | --- |
| A sync slower than the append's timeout | A wrong guess: `Inbox` holds the repeat until the first is synced. With syncs of 9 s, nothing was acknowledged early before the fix either |
| A deposed leader is sent an entry of its own that it is still syncing | It confirmed that from memory. An entry of an older term commits nothing, but it is now refused |
| A cut deletes the open file, and the next entry makes one of the same name | `RatisFolder` saw no change, and did not sync the folder. It is now synced before the reply |
| Heartbeats and refusals | `Appender` raises a follower's match only for the entries of a success |
| A snapshot | It is synced before the reply, and holds only what has committed |
| The leader's count of itself | It is the flush index, which also bounds the commit index, and which stands still after a failure |
| A vote | Its file and its name are synced before it is asked for or given |
| A term learned from a leader | Its file is synced before the reply, and the file's name with that term's first entry. Nothing counts sooner, and no start trusts the stored term |

**Test.** `AcknowledgementTest`. The cases of the full disk, the deposed leader and the cut were seen to fail. That of the slow sync passed before too.

**Rerun.** On real processes with small tmpfs disks, two runs of two lost the row before the fix, and two of two kept it afterwards.

**Cost.** One sync of a folder when a log is cut.
