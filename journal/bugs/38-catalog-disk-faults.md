# One catalog member's disk fault went unnoticed, or stopped another

**Found by** the model testers of the design and of the core's open leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The leader read a damaged file of its log for ever, and a follower never caught up | Ratis reports no failed read, and restarts the appender | The leader takes a snapshot from memory and purges the file. If that does not cover it, it goes back to its gate |
| A follower stopped on the leader's damaged snapshot | Ratis checksums whatever it reads | The leader reads a snapshot back before sending it, and replaces a bad one |
| A follower whose rename failed during an install never took part again | Ratis pauses the state machine and never resumes it | The member goes back to its gate (`Installs`) |

**Tests.** The first three of `BadDiskTest`. Each was seen to fail before.

**Rerun.** `review/leader-log-damage-unnoticed`: exit 1 before, exit 0 after. `review/leader-snapshot-stops-follower` and `deep/failed-install-wedges-follower`: unchanged, they exit 2, since
snapshots now come after 12,500 entries. Copies with 13,600 commits in place of 10,400 exit 0, as do their controls, at the end of the round too. The copy of the first also
requires that the leader noticed the damage, and that the follower then commits with the third member dead.

**Cost.** One more read of a snapshot before it is sent.
