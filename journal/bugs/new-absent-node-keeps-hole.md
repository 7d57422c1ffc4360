# After a recovery, a copy that could not take its archived versions back never got them

**Found by** the model tester of the operator's tools. Archive a table's history, and stop column-1. Let later moves rewrite those files, and recover from a log from before them. The horizon falls, and
row-1 takes its versions back, but the files that column-1 knows of have been swept. It showed as current and gave 55000 for those deltas for good, so their history was on one disk.

**Cause.** `LostDeltas` keeps such a copy, which may be the only one, and nothing looked at it again.

**Fix.** A copy whose floor is above the table's asks its peers for that history every 10 s, and is rebuilt once one has it (`MissingHistory`). Until then, and if the rebuild fails, it serves what it has.
That also heals a copy that followed a lost truncation which a peer did not. Fencing it at the start was rejected: if no peer had the versions, the latest delta would have been unreadable too.

**Test.** `MissingHistoryTest`, in simulation, was seen to fail.

**Rerun.** The tester's case now ends with both engines answering every delta.

**Cost.** One rebuild of each such copy, during which its engine does not answer for that shard.
