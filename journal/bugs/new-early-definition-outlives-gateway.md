# An early definition stayed, without the rest of its query, if its gateway was lost (the rest of 7)

**Found by** the model that fixed [bug 7](07-refused-drop-purges.md), as what that fix left.

**How it showed.** `CREATE TABLE t ...; BEGIN; SELECT write_id(); INSERT ...`, and then the gateway was killed or cut off from the catalog. `t` stayed, empty.

**Cause.** Only the gateway knew the inverses.

**Fix.** The entry that makes early definitions also leaves their inverses with their reservation, and an `Abort` of that runs them (`TakeBack`). The gateway's own
rollback and `cancel_write` are that `Abort`. When a gateway is marked down, restarts or is removed, its reservation is marked due and keeps its names, and the supervisor aborts it.
Every commit of the transaction ends the reservation in its own entry: that of its write, that of its last definitions, or else an empty `Together`. The take-back ends the
write too. So the log decides between the two, and the loser is refused.

Nothing that another client has committed is destroyed. The names are reserved until the take-back. A joined write is the only other way into the tables, and if it holds or has changed one, the definitions stay.

**Also found,** by reading and by the model tester of the clients: a table whose columns were changed early twice was never taken back, since the second change counted as another's.
The first fix missed a table that was created early and then altered early, since that change has no inverse of its own. A new model tester found it (`aTableThatWasCreatedEarly...`, seen to fail first; the find exits 0 on real processes).
That tester also found that a small statement which only looked into such a table could hold it still, and the take-back was then refused for good. Such a hold now leaves out
reserved tables, which others cannot change anyway (`TakeBackTest.aReaderThatHolds...`, seen to fail first; the find exits 0 on real processes).

**Not taken.** Taking back in the entry that marks a gateway down or starts it: those entries would make deltas, and could be refused. Taking back after `cluster recover` or a restore: the
commit may be among the entries that are missing, and the table's delta among those that were said to be kept. Running inverses that their user no longer has the right to.

**Test.** `DefinitionsTest.anEarlyDefinitionIsTakenBackThoughItsGatewayIsCutOff` was expected to fail, and did. `anEarlyDefinitionStaysExactlyIf...` cuts the gateway off just before and
after each kind of commit. That, `aTableThatWasAlteredEarlyTwice...`, `TakeBackTest` and `LostGatewayTest` use the new command or came with it, and were not run without the fix.
`earlyDefinitionsStayOnceTheirReservationIsCancelled...` pinned the old behaviour; `aTransactionWhoseReservationIsCancelled...` replaces it.

**Rerun.** On real processes, with the gateway killed, restarted, and paused and resumed. Of 40 queries under six such faults, each was whole or absent, as its answer said.

**Cost.** A transaction with early definitions gets 40001 once its gateway has been marked down, as one with rows does, or 42P01 if it next names a table that was taken back. If it has nothing else to commit, its end waits for one entry, and can get 40003.
Format 2 has the command `Inverses`, and more components in `Reserve` and `Reservation`.
