# A failed query left an option, a right or a password behind

**Found by** the model that fixed [bug 7](07-refused-drop-purges.md), as what that fix left.

**How it showed.** `ALTER TABLE t SET (hot_history = '1 day'); SELECT last_commit_delta(); SELECT 1 / 0` kept the option, with a warning. So did
`GRANT`, `REVOKE`, `OWNER TO`, `ALTER USER`, a change of engines and `DROP INDEX`.

**Cause.** The second statement made the definition take effect early, and only new things were taken back.

**Fix.** `last_commit_delta()` leaves definitions pending unless they make a delta. Every definition that may take effect early has an inverse, made
from the state that it was rehearsed on. The inverses are rehearsed too, and where the user would no longer have the right to them, as after giving a
table away, the statement gets 25001 before anything has changed.

It still stayed if another connection had built on it meanwhile, until [reservations](new-undo-drops-anothers-table.md) had that one wait.

**Test.** `DefinitionsTest.anOptionIsTakenBack...` was expected to fail, and did; it now covers nine kinds. `definitionsThatMakeNoDelta...` was seen to fail first.
`anOptionIsNotTakenBackOver...` and `whatItsUserCouldNotTakeBack...` guard the undo. The trigger passes with psql on real processes.

**Cost.** That 25001. An index that is put back is built again.
