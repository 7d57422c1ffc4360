# A commit was shown while it was in one zone only

**Found by** a model tester of zones. Just after the only member outside the main zone failed, a write got 40003, and its repeat 23505, which means saved. It was gone once the main zone was lost.

**Cause.** Only the commit's own answer waited for the second zone.

**Fix.** [The entry does not run](../verdicts-on-the-second-zone.md) until it is known to be there, and is otherwise refused. This needs version 4.

**Test.** `SecondZoneTest`.

**Cost.** A second round of the log for each command, where one zone has most members.
