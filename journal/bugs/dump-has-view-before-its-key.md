# A dump lost a view that groups by a primary key

**Found by** a model tester of clients. A view that selected other columns of a table than its grouped key got 42803 as its dump was read.

**Cause.** pg_dump adds keys after the rows. It puts such a view after them only if `pg_depend` ties its rule to the key, and that row was missing.

**Fix.** `pg_depend` has it. A view needs a key if it cannot be planned without (`ViewContents.keysNeeded`), which also serves views that earlier releases made.

**Test.** `ViewTextTest.aViewDependsOnAKeyOnlyIfItsGroupsNeedThat`.

**Cost.** A read of `pg_depend` plans each view whose text has the word `group`.
