# Any change to a table gave it the other site's engines

**Found by** a model tester of standbys. `CREATE INDEX` took a table out of the old primary's memory engine.

**Cause.** Each edit carries the source's engines, and a replay could not tell whether they had changed.

**Fix.** A redefinition names the tables whose engines stayed, across a rebuild too.

**Test.** `TwoSitesTest.aTableKeepsAStandbysEnginesWhileThePrimaryKeepsItsOwn`.
