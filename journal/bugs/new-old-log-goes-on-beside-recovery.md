# Members went on with their old log beside a recovery, and those deltas were lost

**Found by** reading the second way in `new-full-members-resume-and-lose-deltas.md`, and then on real processes. It needs no full disk.
Cut the links between three running members, run `cluster recover --yes`, kill the member with the kept log, and mend the links. The other two elect a leader and acknowledge
a row. After a restart of all, the recovered log outranks theirs, and the row is gone.

**Cause.** A recovery changed only one member's folder. The others learned of it when that one next spoke.

**Fix.** Before it replaces its log, that member sends every other that the plan counts on to its gate (`member.enlist`), and gives no status meanwhile. Without a leader they
then need its word, which is of the new log, or of the old if it gave up. It refuses if one does not answer, leads, or has logged more since the plan.

A first version had the command line send that request. A member could then pass its gate again before the log was replaced.

**Tests.** `BadDiskTest.membersDoNotGoOnWithTheLogThatARecoveryReplaces`, seen to fail without the request, and `aRecoveryIsRefusedWhileAMemberThatItCountsOnCouldGoOnWithTheOldLog`.
The first replaces a test that sent the members to their gates itself, after the recovery.

**Rerun.** The row was lost on real processes before. Now that recovery is refused, and the row stays.

**Cost.** One more request between members. A recovery needs the links from that member to the others, as the recovered catalog did already. After one
that was refused halfway, the members that it reached are as if restarted.
