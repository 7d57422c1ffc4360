# Freeing space while a catalog member is down

A recovery may go on from any one member's log, and then undoes the purges, truncations and moves that this log lacks, with the data still there. So nothing that such a log names can be freed.

| Option | Result |
| --- | --- |
| Stop waiting after a minute, as a node that is short of room does | Tried. The purge in `FullNodeTest` then freed its space, and six tests of `AbsentVoterTest` failed, as the data that the absent log names was gone. `cluster recover` refuses such a folder, so if the other members were lost next, only a backup would be left |
| Have the recovery repeat the purges that engine nodes know of | Not built. A table that was copied to a new one and then purged would be lost in both forms, though the log has the old one whole |
| The same for truncations | Impossible once the floor has passed the log's last delta: no copy can go back to that |

So the wait stays. It holds up no statement, and it ends when the member returns, is removed or loses its vote to a spare, or when a node runs short of room.

Later, one of three members came to [lose its vote](restart-beside-a-dead-member.md) after two minutes even with no spare, which ends the wait too. The other two then both have every entry, so either is a whole log to recover from;
the absent one's folder may no longer be. One of five, or the only member of a second zone, still keeps its vote and holds the space.
