# `FOR SYSTEM_TIME ALL` left out every version before a rebuild

**Found by** a trial as a buyer. After `ALTER net TYPE numeric(14,3)`, the history of two invoices went from four rows to one, with no warning. That one named the administrator, and a deleted invoice was gone.

**Cause.** The read took the latest generation for the whole table.

**Fix.** It [reads every generation](../history-across-rebuilds.md) that holds a retained delta, or is refused.

**Test.** `RebuiltHistoryTest`, and `PastReading` in the simulation and the fault test.
