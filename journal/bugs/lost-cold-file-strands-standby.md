# A lost cold file stranded a standby, even once it was truncated

**Found by** a model tester of the operator's tools. The standby stayed at its delta, and neither its watcher nor `standby` started it again.

**Cause.** The primary keeps truncated history for a standby, so the read still failed with XX001. Only 72000 makes a standby start from a snapshot.

**Fix.** Damage in deltas that have been truncated gives the stream's reader 72000 (`SpanServer`).

**Test.** `StandbyTest.truncatedDeltasWhoseColdFileIsLostAreGoneForAStandbyToo`.
