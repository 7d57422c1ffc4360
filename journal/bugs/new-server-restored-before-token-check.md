# A server that was restored between a read and the look at its token served a lost delta

**Found by** a model reading the fix for [a server that returns with lost deltas](new-server-returns-with-lost-deltas.md).

**How it showed.** After `cluster recover`, a proxy had Valkey answer each read from a save with the lost delta 3, and each request for the token from its right state. All 1,000 rows came from the lost delta,
with no error. The rows of a node's twin could pass in the same way.

**Cause.** The rows and the token were two requests, so the token said nothing about the state that had been read.

**Fix.** Each read gets the token in the same statement or script as its rows. If it is not the node's own, the read is refused and the copy is opened again. The node leaves its namespace only if that token is still there.

**Not taken.** Looking both before and after, which two changes of state would pass.

**Test.** `ServerContract.aLookupInAStateFromBeforeARecoveryIsRefusedThoughTheServerIsRestoredAtOnce`, and the same for a scan. Both were seen to fail on PostgreSQL and on Valkey.

**Rerun.** With the proxy, the query now gets 55000, and is right once the proxy stops.

**Cost.** A read takes one request fewer. In PostgreSQL it holds a shared lock on `writer` too, so a transaction that drops or truncates all of a running node's tables is likelier to deadlock with one.

**Not tried.** An apply still looks at the token before and after, and not in its own step. If the server is set back in between, a twin's rows lie beside a token that both disks know, until the twin's second look.
