# Recovery only goes forwards

## The problem

Twenty of the first 232 bugs came from `cluster recover`, and three were open. Two choices caused the worst.

- It gave the numbers of lost deltas to new writes. An invoice that cites delta 4812 could then be checked against another table.
- It worked out afterwards what the lost entries had destroyed. Each way to destroy data needed its own note on the engine nodes and
  its own way back, and each fix showed another case.

## Numbers

| Option | Verdict |
| --- | --- |
| The highest number that any node has seen, plus one | The lost members may have acknowledged more than any node that answers has seen |
| That plus a fixed 2³² | Two recoveries from copies of one folder pick the same number if the nodes that knew of the first are down |
| Plus a random number, as for indexes | Unlikely to collide, but the second recovery may come out lower, and a client then sees the latest delta go back |
| The kept delta plus a million for each second since the log's last stamp | Right for one log. Two recoveries from logs of different ages can still overlap |
| **The time in microseconds** | Passes every branch, seen or not, as none commits a million deltas a second. Random only if the clock is provably behind |

The cost is numbers near 2⁵¹. Two places had packed a delta into fewer bits: the index of a cold file (43) and the sort of missed changes (39).
Both would have answered wrongly, and were found by searching for shifts. The engine contract now makes such a jump.

**The recovery is a delta.** The first design only moved the next number. Then "the next delta is the last plus one" fails in every
place that rehearses a commit, and `read_delta()` goes back until the first write. As a delta it needs one method in `Draft`.

**The end of a log is a second way to use a number twice,** which no jump cures: a dead leader's log has an uncommitted delta 3, and
its successor gave 3 to another write. Dropping every delta that no node confirms would lose acknowledged writes. Renumbering them
needs their stages, which may be released. So they stay, and only reads at their numbers are refused. With the engine nodes' disks as
witnesses, that is the last moment before a power cut at most.

**A restore does not jump.** It makes a cluster with another id and other secrets, often beside the original, and its manual promises
the next number. A standby that is promoted keeps the cluster's identity, and should use `DeltaGaps`.

## Deletions

| Option | Verdict |
| --- | --- |
| An entry that says "every voter has index N", with a second set of marks in the state | A new format, and two of each mark in every rule |
| **Each engine node keeps the last state that every voter has, and asks the leader only when it has something to delete** | States are immutable, so that is one reference. No entry, and no traffic at rest |

Making every stage wait would fill the disks in minutes with a member dead. Only two kinds need to. A commit can be in one log and
not in another only across a change of leader, so a write that began and ended in one term is safe. And a purge releases stages that no copy has applied.

A wrong guess: the leader's `matchIndex` says what a follower has. A member that copies the log at its gate acknowledges no entry, so in
an idle cluster nothing was ever deleted. Its commit index counts too.

Waiting without end would turn a dead member of five into a full disk. A node that is short of room goes ahead, and its note then has
that member's folder refused. That is the same rule as for an old snapshot of a disk, and needed no more code.

The price is that such a folder, which the old code could often half save, now needs a backup.

## What the simulation found

It strands one member, often the leader, amid every other fault, and recovers from that log by the real rules.

| Seeds that failed | Cause | Fix |
| --- | --- | --- |
| 9 of 60 | The cold store's last mark was in a lost entry, so the store passed for another cluster's | Each node keeps the claims that it has seen. Taking any mark of a lost index for its own would let a drill on disk snapshots sweep the original's files |
| About 1 of 100 | Files of lost moves had epochs that the kept log had not reached, and were never swept | The epochs jump too |
| 1 of 240 | Every copy had been rebuilt meanwhile, without the history that their sources kept for the absent member | A new copy takes that history too |

The engine contract found that a mean of deltas, summed as doubles, can round below the least of them. The row and memory engines then merged one run for ever.

On real processes, a read at the time of a lost delta was answered. The lost time had been taken to end with the next term's first entry, which is a reading of
the clocks and has no true stamp. It now ends at the first start of a node.

Not measured: what numbers near 2⁵¹ cost in the engines' packed columns, where a block has versions from both sides of a gap.

## What the engines have applied

The plan asked only the nodes' memory. Opening every copy without a catalog is slow, and impossible while a server is away. So a node
keeps one small file with the last delta that it has heard of. A timer of 250 ms alone missed the last two deltas in the first run on
real processes. The file is now also written before the redo log syncs, before a large change is applied, and before `await_applied` answers.

`Salvage`, `DoubtfulStages`, `HistoryNotes`, `MovedHistory`, `NotedHistory`, `ArchivedRanges`, `RewindWatch`, `LastSweep` and `DroppedHistory` are gone.
