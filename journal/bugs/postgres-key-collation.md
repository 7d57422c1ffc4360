# Lookups missed rows after a key got another collation in PostgreSQL

**Found by** a model tester of real servers. `ALTER code TYPE text` dropped `COLLATE "C"`, and rows came in the locale's order.

**Cause.** The check for retyped columns compared types alone.

**Fix.** It also requires the collation `C`.

**Test.** `PostgresContractTest.aKeyThatIsGivenAnotherCollationIsNotReadInThatOrder`.
