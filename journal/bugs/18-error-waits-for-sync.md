# In a pipeline, an error rolled nothing back until Sync

**Found by** the model tester of the protocol.

**How it showed.** After an error and a Flush, the failed transaction kept its tables with no idle timeout, and a joined write
committed without the failed statement.

**Cause.** The error only set a flag, which Sync acted on. Parse and Execute stopped the idle timer, and only some paths started
it again.

**Fix.** `Session.fail` rolls back before the error is sent. The connection starts the idle timer whenever it runs out of messages
before a Sync.

**Test.** `ProtocolTest.anErrorIsSentOnlyOnceItsTransactionHasRolledBack...` and `aClientThatFallsSilentBeforeItsSyncIsIdle`. They
use the new interface, so they were not run on the old code; the find failed there. The find passes on real processes.

**Cost.** An error waits for the rollback, as the end of its query did before.
