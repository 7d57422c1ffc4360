# `ingest` kept a deleted row if it could not see the retention, or lagged by under a minute

**Cause.** An unknown `delete.retention.ms` was taken for endless. A lag of under a minute was taken for none, also at a restart. A gap at a partition's end was not looked at, and the settings were read only once.

**Fix.** An unknown retention counts as zero, so any gap stops that user. `Backlog` gives and stores a time that is never too late. Every gap is judged, by the settings of that moment.
A first run would then stop on any topic with a short retention. So it reads ahead, and passes the gaps that are older than its first record: a tombstone goes only after its key's earlier records.

**Cost.** A topic with transactions needs `DescribeConfigs`, and a retention of more than some seconds. A busy compacted topic gets a delta with no rows each minute.

**Tests.** `BacklogTest`, `FeedsTest.aDeleteWhoseTombstoneMayHaveExpiredStopsIngest`.
