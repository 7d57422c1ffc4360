# `lastval()` answered after a `REVOKE`

**Found by** a model tester of clients.

**How it showed.** A user with no right left on a sequence still got the number that it had drawn.

**Cause.** `lastval` checked no right.

**Fix.** It makes the check that `currval` makes.

**Test.** `RolesTest.soDoesLastval`.

**Cost.** `UPDATE` alone no longer allows it, as in PostgreSQL.
