# LIKE and EXECUTE read a literal in another time zone

**Found by.** A model's review of the code.

**How it showed.** A CHECK that `LIKE` had copied took a row that its model refused. A prepared `TIMESTAMPTZ '2027-01-01'` moved with `SET timezone`.

**Cause.** Both parsed the text again in the session's present zone.

**Fix.** The text carries its writer's zone, for copied checks, defaults and index conditions and for `PREPARE`. The text that `pg_catalog` shows still lacks it.

**Test.** `WrittenMeaningTest`.
