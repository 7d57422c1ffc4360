# `cluster recover` failed half-way if the members that were left had begun as spares

**Found by** a model tester of the catalog.

**How it showed.** The catalog was recovered, but the command exited with "a cluster needs a node of the role catalog", and left a lost member in `cluster.yaml`, for which `cluster up` then waited.

**Cause.** `spare: true` stayed in the file after a spare had taken a vote, and a file with only spares is refused. `cluster remove` of the last first member failed alike.

**Fix.** Before a member is struck from the file, the spares that vote lose that mark.

**Test.** `RosterTest.aSpareThatVotesOutlastsEveryFirstMemberInTheFile`.

**Cost.** None.
