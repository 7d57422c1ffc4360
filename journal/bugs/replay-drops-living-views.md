# A standby or a restore lost views that their source still had

**Found by** a model tester of the operator's tools. A view was moved to another table, and the first was purged before its last rows were copied. The view lost its rights, and its readers were gone.

**Cause.** A follower loses such a table ahead of the purge, and dropped whatever named it. The stream carries only differences, so nothing brought the rest back.

**Fix.** It sets those views and sequences aside with their rights and comments (`SetAside`), and shows each again once it names nothing that is gone. A promotion gives them up.

**Test.** `ReplayedDefinitionsTest`, with random histories on a standby and on a follower of that.
