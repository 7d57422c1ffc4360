# Without a catalog majority, some queries that name their delta were refused

**Found by** a model tester of storage. An enum cast, a cursor, a view, `EXPLAIN`, `CHECK TABLE` or `read_delta()` gave 55000. So did `PREPARE` and `EXECUTE`.

**Cause.** Each asked for the latest state before it knew what the query reads.

**Fix.** They go by the state that the gateways agree on, and only a table without a delta asks for the latest.

**Test.** `NamedDeltasTest`, which also lists what must still be refused.

**Cost.** None.
