# Reads waited for an election though no commit was in flight

**Found by** a model that checked the promises against the code. If the leader failed just after any entry, or a gateway had been idle since the last one, every read waited for the election.

**Cause.** Without a leader the only proof was that most logs held nothing at all after the gateway's last probe.

**Fix.** A read that has waited 25 ms asks whether most logs hold [only bookkeeping](../../docs/internals/latest-delta.md#only-bookkeeping-since) after the gateway's own state. That serves queries of tables.
Letting the usual proof pass over such entries would have been smaller, but `sys.writes` could then miss an open write, and a write in doubt is settled by that view.

**Test.** `FreshnessTest.readsGoOnWithNoLeaderAfterAnEntryThatIsNoCommit` and the two after it; `NoMajorityTest.withoutALeaderTablesAreReadThoughAWriteHasOpenedUnheard`. Every simulation checks that no bookkeeping changes a read.

**Cost.** While reads wait, a node sends each member up to 40 more requests a second. A member of format 3 does not answer them.

**Still open.** System views, sequences and reads in a write wait. An entry that the dead leader logged last may be on one survivor alone, and then it may have been acknowledged, or may yet be dropped.
Showing it and hiding it can each be wrong, and only the next leader decides which. A sequence may also need an entry of its own. `FreshnessTest.soDoReadsOfSystemViewsAndSequences` is expected to fail.
