# An INSERT of 43 million rows was refused

**Found by** a trial of a large insert.

**How it showed.** It got 0A000, "cannot keep track of" its keys.

**Cause.** A repeated key was looked for in one table in the query's memory.

**Fix.** `NewKeys` puts the rest in scratch space, and goes through them in further passes.

**Cost.** The passes grow with the keys, so the time grows with their square. `MERGE` and `ON CONFLICT` need their answer at once, and keep the limit.

**Test.** `NewKeysTest`. On real processes 43 million rows took 45 s.
