# A delete passed an earlier update of its millisecond, and cascaded

**Found by** a model tester of feeds, with a real Debezium and three partitions. A node got another parent, and its former one was deleted. In 7 of 30 such pairs the rows below that node were lost.

**Cause.** Records with one timestamp went by their partitions' numbers.

**Fix.** Debezium's events then go by `ts_ns`, the time at which it made each (`EventTime`).

**Since replaced.** A table that Debezium feeds [is a replica](../debezium-tables-are-replicas.md), and its foreign keys are not enforced. That ends this kind of bug, and the patches for it are gone.
