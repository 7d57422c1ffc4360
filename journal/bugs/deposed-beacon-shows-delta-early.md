# A deposed leader's beacon could show a delta before its successor did

**Found by** a model reviewer, by reading. The next read could then get an earlier delta.

**Cause.** A read took the terms and then the index, and a member goes on showing what it applies as a follower.

**Fix.** It takes the index first.

**Test.** `BeaconsTest`, and a planted bug in `BeaconModelTest`.

**Cost.** None.
