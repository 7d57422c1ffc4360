# Small statements still committed on rows that had changed

**Found by** the model tester of the clients.

**How it showed.** As in `new-small-statements-skew.md`, if the other table was read by a key's first column or an index, or the
driver sent Flush before Sync.

**Cause.** Such reads counted as scans, which dropped the check. Only a Sync right after Execute made a statement count as alone.

**Fix.** `SideReads` notes their shards too, and those of a scan that stands in for one, until the statement has lost eight times
under its lock. Flush is looked past. A first statement whose Sync comes later is checked as well, and refused with 55P03 since it
has been answered.

**Not enough.** Looking past Flush still refused one statement in fifty on a busy machine. A connection's read buffer shrinks to 64
bytes, so a read could stop just short of the Sync. An Execute with nothing behind it now waits for one more look at the socket.

**Test.** `SmallWritesTest.soDoesOneThatReadsBy...`, seen to fail first, and `aStatementThatIsAnsweredBeforeItsSync...`. The find
passes on real processes.

**Cost.** A read by index names all 64 shards, so any commit to that table makes the statement run again.
