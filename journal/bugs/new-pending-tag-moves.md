# A tag moved after its own transaction had read at it

**Found by** the model tester of the clients.

**How it showed.** `CREATE TAG q4; BEGIN; INSERT INTO closing SELECT sum(v) FROM t FOR SYSTEM_TIME AS OF TAG q4; COMMIT` saved 100. If another client
updated `t` and anybody defined anything meanwhile, `t` at the tag was 200 for ever.

**Cause.** Each new rehearsal of the pending definitions gave the tag the latest delta again.

**Fix.** A tag keeps the first real delta that it gets. One at a pending delta cannot be read before it has taken effect. The search for the same
mistake found that a view over such a tag kept the rehearsal's number, and so got 40001 whenever another write came between. It is now renumbered with the tag.

**Test.** `DefinitionsTest.aPendingTagKeepsItsDelta...` and `aViewAtAPendingTag...`, both seen to fail first. The find passes on real processes.

**Cost.** None.
