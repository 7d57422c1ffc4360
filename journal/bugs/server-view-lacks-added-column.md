# A column that was added before a copy was built never showed in the server's view

**Found by** a model tester of real servers. Reads through Isochron were right.

**Cause.** A rebuild gave the engine the schema of the shard's last change, but every column that the table has had since. The engine packed those away as dropped ones.

**Fix.** A rebuild hands over only the columns up to its snapshot's delta, from a peer or a backup alike.

**Test.** `RealEnginesTest.aViewHasAColumnThatWasAddedBeforeItsTableCameToTheServer`.
