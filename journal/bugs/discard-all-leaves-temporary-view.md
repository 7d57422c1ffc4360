# DISCARD ALL left temporary things for two seconds

**Found by** a model tester, with a SQL case.

**How it showed.** A temporary view still kept its table from being dropped.

**Cause.** They were left to the sweep in the background.

**Fix.** They are dropped before the answer. Only what is busy just then is left to the sweep.

**Test.** `ConnectionResetTest.temporaryThingsAreGoneWhenDiscardAllAnswers`, seen to fail first.

**Cost.** A connection that has temporary things waits for their drops.
