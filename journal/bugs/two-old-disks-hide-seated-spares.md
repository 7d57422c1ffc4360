# Two old disks hid that spares had taken votes

**Found by** a model that fixed [the case of one disk](old-disk-hides-seated-spares.md). Spares replaced two of three members, and two of the first three then came back from older disks. Those three started the old catalog.
`SparesTest` showed worse: if that catalog used a term of the true one again and got further in it, both spares dropped their logs, and the acknowledged deltas were gone.

**Cause.** Only the spares' logs knew of the exchanges, and no gate waited for a spare. A spare compared only terms and indexes, which the old catalog uses again.

**Fix.**

- Gateways and engine nodes store where in the log they last saw the spares change. While a spare is silent, a gate asks them, and waits for the spares if its best log ends before that. It remembers their answers, as a model reviewer found that it must.
- Such a node refuses a catalog that lacks that entry.
- A member keeps its log if the catalog's lineage left its own before its snapshot. It takes a snapshot after each change of voters, so that this covers the change.

**What remains.** If no spare and no such node runs, the three start, since their disks are those of an ordinary restart with dead spares. No node that saw an exchange then serves, and every delta is in the spares' logs.

**Test.** `SparesTest.aNodeThatSawTheExchangesHasTwoOldDisksWaitForTheSpares` and the three after it.

**Cost.** A small file on each node of a cluster that has spares. With no leader, a silent spare and a node that is cut off, a start takes a second longer.
