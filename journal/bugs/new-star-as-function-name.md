# `pg_catalog.*(a)` broke the planner

**Found by** `BadInputTest` on fifty times its usual seeds (seed 7556789902720).

**How it showed.** A `StringIndexOutOfBoundsException`, which a client gets as XX000.

**Cause.** The parser takes a star as the last part of a function's name, and spells it as an empty string.

**Fix.** `CallBinder.name`, which every call passes, refuses it with 42601.

**Test.** `BadInputTest.aStarIsNoFunctionsName`, seen to fail first. **Cost.** None.

**Beside it.** With seed 8020553053802 and 50,000 mutations the test itself ran out of heap, since it kept every row of an answer. It now stops at a million rows.
