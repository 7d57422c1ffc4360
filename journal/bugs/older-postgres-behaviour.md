# A JSON null and RESTRICT behaved as before PostgreSQL 18

**Found by.** A model's review of the code.

**How it showed.** `'null'::jsonb::numeric` failed with 22023, and `RESTRICT` refused with 23503.

**Cause.** PostgreSQL 18 changed both, and no comparison covers them.

**Fix.** The cast gives NULL, and `RESTRICT` gives 23001. Comparisons with an older server are not affected: they generate no cast of JSONB to a number or a boolean, and compare only the class of a `RESTRICT`'s error.

**Test.** `WrittenMeaningTest`.
