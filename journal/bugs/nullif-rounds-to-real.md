# NULLIF rounded its arguments to a REAL

**Found by.** A model's review of the code.

**How it showed.** `nullif(16777217, 0::real)` gave 16777216.

**Cause.** It chose a type as `CASE` does, and not as `=` does.

**Fix.** A REAL and another number are compared as doubles. The result is a REAL only if the first argument is. An older view keeps its column's type.

**Test.** `WrittenMeaningTest`.
