# A connection read on after it had lost its advisory lock

**Found by** a model that read the code. Until its gateway noticed the loss, such a connection could read a view, a named delta or a row by its key, while another held the lock.

**Cause.** Those reads use shorter proofs than the one beside which the lock was checked.

**Fix.** A read of a named delta checks the lock in the state that it proves. Without a majority that state has all that any gateway knows, and so every lock that was granted. Point reads of a lock's holder take the general path.

Model testers then found that `FETCH`, a suspended portal and `pg_advisory_unlock` went on. So the protocol now asks the session before every statement and every further Execute (`Session.admit`), and a holder proves its locks there.
The checks of the state that a statement reads stay, since a gateway can pause after it has admitted one.

**Test.** `AdvisoryLocksTest.norDoesItRead`, `norDoesItFetch`, `norDoesASuspendedPortalGoOn`, `norIsAnythingElseAnswered` and `itsHolderReadsANamedDeltaWithoutAMajority`.

**Cost.** While a connection holds an advisory lock, each of its requests costs one more probe of the catalog, and its point reads as much as a small query.
