# After an `export` through PgBouncer, other clients read at its delta

**Found by** a model tester of clients. They saw an old price, and their writes got 25006.

**Cause.** `export` sent a plain `SET delta`, which stayed on the pool's connections.

**Fix.** It uses `SET LOCAL`.

**Test.** `LoadingTest.anExportLeavesNoSettingToAPoolsNextClient`.
