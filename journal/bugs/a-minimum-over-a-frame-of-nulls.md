# A minimum over a frame of NULLs took an earlier row's value

**What was wrong.** Over a sliding window frame that had once had more than 32 rows, `min` and `max` could give a value from before the frame,
if the older rows left in it were all NULL. The comparison with PostgreSQL met it in a frame up to `UNBOUNDED FOLLOWING`.

**Why.** The states of a frame's tails lie one after another, and each was read up to the end of them all. The state of a minimum of no values is
empty, so the next one was read in its place.

**Fix.** Each state has its length before it. `queries.sql` has the case.
