# A tag in a pipeline got another delta than the one it named

**Found by** the model tester of the clients.

**How it showed.** After a pending `CREATE TABLE`, `CREATE TAG ... AS OF DELTA n` tagged a later delta if another connection had
committed n meanwhile.

**Cause.** The query's rehearsal began before n, so n passed for a delta of its own, and was renumbered with those.

**Fix.** A delta that a tag or `TRUNCATE HISTORY` names must be a real one. The rehearsal is brought up to date before a tag, and
before a definition is refused.

**Test.** `DefinitionsTest.aDefinitionMeansWhatHasCommitted...`, seen to fail first. The find passes on real processes.

**Cost.** None.
