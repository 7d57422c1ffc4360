# A backup ended a small engine node

**Found by** the model tester of the operator's tools.

**How it showed.** `backup` of 14 shards of 28 MB, in rows of 1 or 7 MB, ran a column node of 500 MB out of heap within ten seconds.

**Cause.** The command sends twelve requests at once, and spares the memory engine, so all went to one node. Each held a file several times
over, and nothing limited how many ran.

**Fix.** `Encoder` has a turn for each 384 MB of heap, for encoding and for fetching cold files. Reading the code showed three more places that hold
whole files. A restore now sends a node at most 40 MB at once, a node rebuilds one large copy for each 192 MB of heap, and a move of
history takes five of a node's turns for cold scans, or half of them if that is fewer. A first try let it take all but one, and `ArchivingTest` found
that more workers then finished no sooner.

**Test.** `BackupMemoryTest`, whose backup was seen to end the node first. `RetryingCallsTest`, `HostSettingsTest` and `MoveTurnsTest` were each
seen to fail without one of the other three limits. They check the limit, and not the heap: a restore to nodes of 256 MB passed without its own, on a disk that kept up.
`backup-ends-small-node` exits 0, and the backup restores.

**Cost.** A node with less than 4.6 GB of heap encodes fewer than twelve files at once, and one of 500 MB a single file. The time was not measured.
