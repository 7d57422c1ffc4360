# A connection's inbox could be read off its event loop

**Found by** a review.

**How it showed.** No client has shown it.

**Cause.** A point read that falls back to the general path starts that on whichever thread answered it, and `syncsNext` walked the inbox there.

**Fix.** Off the loop it answers that no Sync is known, which is always safe.

**Test.** `ProtocolTest.onlyTheEventLoopLooksAheadForASync`.
