# A delete passed an earlier update of its millisecond, and cascaded

**Found by** a model tester of feeds, with a real Debezium and three partitions. A node got another parent, and its former one was deleted. In 7 of 30 such pairs the rows below that node were lost.

**Cause.** Records with one timestamp went by their partitions' numbers.

**Fix.** Debezium's events then go by `ts_ns`, the time at which it made each (`EventTime`).

**Left.** Events without that member keep the former order, and a tombstone that stands for a compacted delete goes first in its millisecond. With `message.timestamp.type=LogAppendTime` the timestamps are those of arrival, and still outrank `ts_ns`.
A running `ingest` also cannot know of a record that is still on its way to another partition. A topic of one partition has none of these faults. Nor is there any order between topics.

**Test.** `FeedsTest.eventsThatShareATimestampKeepTheOrderInWhichDebeziumMadeThem`.
`aDeleteSparesRowsThatAnEarlierRecordInASlowerPartitionTookAway` and `aDeleteSparesRowsThatAnEarlierRecordOfAnotherTopicTookAway` are expected to fail.
