# A failed query can leave a harmless definition behind (open)

**Found by** the model that fixed [bug 7](07-refused-drop-purges.md), as what that fix leaves.

**How it shows.** `ALTER TABLE t SET (hot_history = '1 day'); SELECT last_commit_delta(); SELECT 1 / 0` keeps the option, and warns of that.

**Cause.** The second statement needs real deltas, so the definition takes effect early. Only new things are taken back, and only if nobody
else has used them.

**Why it is open.** Taking back what another connection has built on would lose its work, and restoring an old option or right could overwrite
a later change. Refusing all such queries would break scripts that format 1 ran.

**Test.** `DefinitionsTest.anOptionIsTakenBackThoughALaterStatementNeededRealDeltas`, expected to fail.
