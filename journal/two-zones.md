# A commit in two zones

Placement spread a shard over three zones, but a commit, a release and a move each counted only machines ([the bug](bugs/both-disks-in-one-zone.md)). Nothing here was timed;
the choices are about meaning.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a machine without a zone? | One more zone, which all such machines share, as placement has it; or a domain of its own | Its own. As one zone, the first machine added with `--zone` would be needed for every commit of a cluster that had none |
| When does a zone count? | From the entry that adds a node; or from its start | From its start or its first copy. Otherwise writes stop between `cluster add` and the start |
| When does it stop counting? | When it is down; or when all its nodes are leaving | Leaving. "Down" would weaken the promise just when it matters, and by a hint |
| A table whose engines are all in one zone | Release its stages to that zone; refuse its writes; keep its stages | New ones are refused. An old one commits through a stand-in, and its stages stay, so nothing is lost and the backlog pushes back in the end |
| Most catalog members in one zone | Stage all rows; or wait for a member outside | Wait. Staging saves the rows but not the entry that commits them |
| Old entries | A flag on each command; or the format in the entry | The entry's, which every later change of a rule can use too |

**Placement needed a step of its own.** The first version only forbade the supervisor to drop the last copy in a second zone. If that copy's node was leaving and its engine had
no other node there, the shard was stuck: it was not settled, so balancing never moved another engine's copy over. `Placement` now adds a holder for the second zone as it does for the third machine.

**A lost zone of two could not be removed,** at first: whichever node came last for some table was refused, as its copies had nowhere to go. That check is now waived while only one zone is up. Letting releases and moves go by
machines meanwhile was tried, so that nodes could leave one at a time, and dropped: a brief outage during an ordinary removal looks the same, and would have left deltas in one zone.

**The wait for the log's second zone comes after the commit,** so it cannot end in a refusal. The rule refuses beforehand once that member is marked down, which takes 2 to 4 s.
A commit in between ends with an unknown outcome, and readers may see it meanwhile. From version 4 on, [a verdict](verdicts-on-the-second-zone.md) closes that gap.
