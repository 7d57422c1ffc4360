# READ COMMITTED read an old delta

**Found by** a model tester of drivers and ORMs.

**How it showed.** A transaction read, took `LOCK TABLE`, and checked that a customer had no invoice. It missed one that had committed before the lock.

**Cause.** Every level but SERIALIZABLE was taken to mean snapshot isolation, as if that were only stronger. It is not for code that locks and then looks.

**Fix.** Under READ COMMITTED a transaction never fixes a delta. Each statement already fetched a fresh state after taking its table, and now reads that state's last delta.

**Test.** `ReadCommittedTest`.
