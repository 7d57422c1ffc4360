# Five small faults of roles and sessions

**Found by** model testers of the clients and rights.

**How it showed.** `ON COMMIT DROP` failed under another role. A member needed `SET ROLE` to use its role's consumer. `pg_get_serial_sequence` told a hidden table's columns. The last deltas outlasted `DISCARD ALL`. `SET LOCAL SESSION AUTHORIZATION DEFAULT` got 42601.

**Cause.** Each was a case that its rule left out.

**Fix.** Each rule has it now. A member changes its role's consumer only from format 4 on.

**Test.** One each, in `WithheldRightsTest`, `ConnectionResetTest` and `LostRolesTest`.
