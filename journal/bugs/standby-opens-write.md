# Two commands could open a write on a standby

**Found by** listing every command in `Sites.isForPrimary`, whose `default` allowed them. `Reserve` and `HoldTables` open a write. No statement could get that far: a gateway sends only the second, and only beside another write.

**Fix.** They get 25006 from version 4 on, and a new command does not compile until it is classified.

**Test.** `TwoSitesTest.noCommandOpensAWriteOnAStandby`.
