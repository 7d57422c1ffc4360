# An exception in a rule stopped every member, at every start

**Found by** a model reviewer, by reading.

**Cause.** Only refusals were caught, and the entry had committed.

**Fix.** `Machine` refuses such an entry with XX000 and logs the trace, and the member takes a snapshot, so that a later release does not accept it on replay. A member's own disk trouble still stops only that member.

**Test.** `FaultyRuleTest`.

**Cost.** None.
