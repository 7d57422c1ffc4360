# `ingest` passed over new records after Kafka had cut its log

**Found by** a model reading Kafka's client. A broker that was set back took new records at offsets that had been applied, and `ingest` skipped them with exit code 0.

**Cause.** Only offsets were stored. Kafka needs the leader's epoch to tell that an offset now means another record.

**Fix.** The epochs are stored, and `ingest` stops if the log was cut before its position. They have labels of their own, so that the offsets' fingerprints keep their form and their room.

**Cost.** A delta with no rows at a partition's first record, and after each change of its leader.

**Test.** `FeedsTest.aLogThatWasCutAndHasGrownAgainStopsIngestAndAnotherLeaderAloneDoesNot`.
