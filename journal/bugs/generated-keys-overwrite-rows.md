# Generated keys overwrote rows of their own write

**Found by** a model tester of loads.

**How it showed.** A load of one file with keys and one without kept 100 of 140 rows. A `setval` beside a `COPY` made it overwrite its own rows.

**Cause.** A number from a sequence was taken to be new, both to its statement and to the streams that ran beside it.

**Fix.** A statement keeps its numbers as runs (`NumberRuns`). A joined stream tells the catalog that it generated its keys, and the commit looks for
them in the other streams (`Refold`). A later part is refused too, though the later change otherwise wins: it cannot have meant a row whose key was
being drawn beside it.

**Test.** `GeneratedKeysTest`.

**Cost.** The commit of such a write reads its staged keys back. Streams are compared only from cluster version 4 on.
