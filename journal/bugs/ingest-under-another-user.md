# `ingest` could not go on under another user

**Found by** a model tester of feeds. It exited with 42501 once any delta had held no row.

**Cause.** A delta with no table, or with a cascade to an unseen one, showed its label only to its own user. The offsets were lost with it.

**Fix.** A label of `ingest` belongs to the table that it names. Whoever sees the table sees the label and its fingerprint, and from format 4 only its writers may take one.

**Test.** `ConsumersTest.theOffsetsOfIngestBelongToTheWritersOfItsTable`.
