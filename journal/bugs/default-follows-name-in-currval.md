# A default's `currval` followed its sequence's name

**Found by** a model tester of clients, as a sibling of strings in views. After a rename, or on another search path, inserts got 42P01 or saved another sequence's number.

**Cause.** A default kept the ids of only the sequences that it gave to `nextval`.

**Fix.** It keeps those of `currval` and `setval` too, if they exist as it is defined. They then cannot be dropped without `CASCADE`, as in PostgreSQL.

**Test.** `DefaultsOfWritesTest.aDefaultKeepsTheSequenceWhoseNumberItReads`.

Other strings in defaults and checks were [fixed later](regclass-string-follows-name.md).
