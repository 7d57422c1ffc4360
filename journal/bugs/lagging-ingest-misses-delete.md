# An `ingest` that lagged on a compacted topic kept a deleted row

**Cause.** Expired tombstones were looked for only at the start, and only if the last delta was old. One that ran and stayed behind never looked.

**Fix.** `Backlog` keeps the lag, also across restarts, and each fetch is checked for old gaps.

**Test.** `BacklogTest`.
