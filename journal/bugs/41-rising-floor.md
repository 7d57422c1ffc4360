# A rising floor cut off `SYSTEM_TIME ALL`, and restarted rebuilds

**Found by** the model testers of history and of the core's leads. Under `retain_history`, a read of 45 s got 72000 part-way, every time. A
rebuild from a busy source started again every 2 s.

**Cause.** Both begin exactly at the floor, and a scan that is resumed needs that delta again. Nothing kept it.

**Fix.** The floor that refuses new reads is now apart from what is stored. A policy raises the floor as before. Every 5 s the leader asks the
gateways and engine nodes what their running statements, rebuilds and catch-ups need (`HistoryHolds`), and gives up the rest with a `LetGo` entry. Moves to the
cold store start from what is stored, so a held read loses nothing to them. `TRUNCATE HISTORY` still deletes at once.

**Not taken.** Holding the floor itself: each such read begins at the floor, so overlapping ones would keep it down for ever.

**Tests.** `RisingFloorTest`, whose three cases failed before, and `RetentionTest.whatAPolicyTruncatesStaysStoredUntilItIsLetGoOrAUserTruncatesIt`.

**Cost.** Expired versions are deleted 5 to 10 s later, and not while a statement that reads their table is open. An engine node that is marked down holds nothing, nor does a gateway after five minutes.
Format 2 has a new entry and a new field.

**Rerun.** Both finds exit 0 on real processes. `rebuild-restarts-as-floor-rises` once exited 2 on a crowded machine. Run again unchanged, it rebuilt the copy in 15 s with no failed try,
and on the same machine it showed the bug at c05cd8d, with 16 failed tries.
