# The `postgres` and `valkey` engines failed under ordinary server settings

**Found by** a model tester: backends piled up while a synchronous standby was away, a publication of all tables stopped every copy, and the listed Valkey rights lacked `SELECT`.

**Already right** when it was looked at again. `PostgresContractTest.commitsThatWaitForAnAbsentStandbyDoNotPileUp`, `copiesLiveInADatabaseThatPublishesEveryTable` and
`ValkeyContractTest.theRightsThatTheManualListsAreEnough` hold it. They were not run against the released code.
