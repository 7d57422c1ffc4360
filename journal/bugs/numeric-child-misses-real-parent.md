# A NUMERIC child did not find its REAL parent

**Found by** a model tester of clients.

**How it showed.** A child of 0.1 got 23503 beside a parent of 0.1.

**Cause.** The two were compared as doubles. Also, a search by a scan forgot which side was the parent, so over 512 padded texts missed their parents in a unique CHAR column.

**Fix.** An exact number is rounded to its parent's REAL, and a scan compares as a lookup does. A parent that becomes a DOUBLE PRECISION has its children checked again.

**Test.** `ConversionEdgesTest`.

**Cost.** That change of type reads the children.
During a rolling upgrade, a gateway of the earlier release does not see such a child when it deletes the parent.
