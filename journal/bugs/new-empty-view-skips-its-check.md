# A server's view of a new table gave no rows for a delta that it lacked

**Found by** `RealEnginesTest`, in one run of two, before the views were released.

**Cause.** Until a table's first stores are published, its view has no table behind it. PostgreSQL and ClickHouse 18.16 both saw that no row could pass, and never ran the check of the delta.

**Fix.** Each view has a branch that the planner cannot prove empty.

**Test.** `Showcase.checkRefusals`, which failed on both before.

**Cost.** None.
