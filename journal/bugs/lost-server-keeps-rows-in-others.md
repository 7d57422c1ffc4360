# One real server that was gone kept a former cluster's rows in the others

**Found by** a model tester of standbys.

**How it showed.** An old primary started again from a snapshot while its PostgreSQL server was lost. A table that was then purged stayed in its Valkey server.

**Cause.** The clearing of former namespaces stopped at the first server that failed. It did not even begin while the cold store was down.

**Fix.** Each of these steps is tried, whatever came of those before it.

**Test.** `FormerNamespacesTest`.

**Cost.** None.
