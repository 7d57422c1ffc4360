# A view that read a sequence followed its name

**Found by** a model tester of clients. After a rename, `SELECT last_value FROM s` in a view got 42P01, or silently read a new sequence of that name.

**Cause.** A view kept the ids of only the sequences that it named in strings.

**Fix.** It keeps those in `FROM` in the same map (`View.inFrom`), so they also cannot be dropped, and come first in a dump. This needs version 4, and a view that is made under it.

**Test.** `ViewTextTest.aViewKeepsTheSequenceThatItReads`.

**Cost.** None.
