# A failed query took back a table that another had been told exists

**Found by** the model tester of the clients.

**How it showed.** `CREATE TABLE IF NOT EXISTS t` was acknowledged, and then `t` gave 42P01. Another connection had run
`CREATE TABLE t ...; SELECT last_commit_delta(); BEGIN`, and rolled back. Had anyone written to `t` or indexed it meanwhile, it stayed instead, with a warning.

**Cause.** The second statement made the table take effect early, and nothing kept others from relying on it. A skipped definition leaves no event
that would have kept it.

**Fix.** Most queries' tables are seen by nobody until they commit (bug 7). For the rest the manual was at first narrowed. Now their names are reserved
in the catalog before they take effect, on an open write of their own. Others' definitions and changes wait for it, as they would for a lock in
PostgreSQL. The entry that takes the definitions back also ends the reservation, and is refused if that has ended sooner. The search of events for others' definitions is gone.

**Four slips,** which a new model tester found. The names stayed reserved while the definitions queued for a table, so its writer deadlocked on a second one; now a refused
attempt frees them. And a tag of every table got past the reservation and barred the purge; such a table is now only dropped, so that a backup need not wait.
`definitionsThatWaitForAWrite...` and `anEarlyTableIsTakenAwayThough...` were seen to fail first, and both finds pass on real processes. A short write after early definitions
was opened as a long one, and so refused small statements; and a `DROP TAG IF EXISTS` that had waited missed its tag (`aWriteAfterEarly...` and `aDropIfExists...`, seen to fail first).

**Not taken.** Refusing every statement that needs an early effect would always break scripts that format 1 ran, to mend a race. One reservation for the whole catalog would let
any user hold up a `REVOKE`.

**Left open at first.** Only the gateway knew the inverses. [The catalog now keeps them](new-early-definition-outlives-gateway.md).

**Test.** `DefinitionsTest.whoeverIsTold...`, `aWriteToAnEarlyTable...`, `nobodyBuildsOn...`, `aNewTableIsTakenAway...` and `anOptionIsNotTakenBack...`, each seen to fail
first. The trigger passes on real processes.

**Cost.** That wait, and 55P03 after it. Up to three more entries for a query with an early effect. A query of several definitions that is cancelled while it waits for an index at its end now commits, with a warning.
Format 2 has the command `Reserve`, and a component in `OpenWrite`.
