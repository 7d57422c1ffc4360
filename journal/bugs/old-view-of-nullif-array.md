# An older view with an array of `nullif` could not be read

**Found by** a model tester of clients.

**How it showed.** A view of format 3 with `array_agg(nullif(an_integer, a_real))` got 42703.

**Cause.** That `nullif` now gives DOUBLE PRECISION. An older view's column was cast back to REAL, but an array was not.

**Fix.** Arrays are cast too.

**Test.** `ViewsTest.anOlderViewKeepsItsArrayOfReals`.
