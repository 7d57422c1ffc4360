# A connection read on after it had lost its advisory lock

**Found by** a model that read the code. Until its gateway noticed the loss, such a connection could read a view, a named delta or a row by its key, while another held the lock.

**Cause.** Those reads use shorter proofs than the one beside which the lock was checked.

**Fix.** A read of a named delta checks the lock in the state that it proves. Without a majority that state has all that any gateway knows, and so every lock that was granted. Point reads of a lock's holder take the general path. `FETCH`, which a model tester then found to go on, asks the catalog too.

**Test.** `AdvisoryLocksTest.norDoesItRead`, `norDoesItFetch`, and `itsHolderReadsANamedDeltaWithoutAMajority`.

**Cost.** While a connection holds an advisory lock, its point reads and fetches cost as much as a small query, and wait for an election.
