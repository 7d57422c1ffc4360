# Each part of a load had its own `now()` and zone

**Found by** a model tester of loads.

**How it showed.** `DEFAULT now()` differed between the files of one load, and a `TIMESTAMP` got UTC whatever the user's zone.

**Cause.** A part is a transaction of its own, on a connection whose `TimeZone` is set for reading the file.

**Fix.** The write's `WriteBasis` has its transaction's start and zone. Joined streams take `now()` from it, and compute defaults and constraints in
that zone.

**Test.** `DefaultsOfWritesTest.allThePartsOfAWriteHaveItsTransactionsTimeAndZone`.

**Cost.** It needs cluster version 4.
