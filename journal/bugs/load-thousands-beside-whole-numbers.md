# `load` stored `1.250` as 1.25 beside `950`

**Found by** a model reviewing [the loader's guesses](load-guessed-units-and-calendars.md).

**Cause.** Between commas or tabs, a point was always the decimal mark unless some value had a decimal comma.

**Fix.** The first rows are refused if they have a whole number and one such as `1.250`, whose last zero no program that wrote the first would write, for a DECIMAL of fewer than three decimals. Both ways of reading a file pass that check.

**No fix is possible** for the rest. A column of only `1.250` and `2.500` is byte for byte what PostgreSQL's `COPY` writes for a NUMERIC(9,3), and that must load. `--decimal comma` says otherwise.

**Test.** `OneReadingTest.thousandsBesideWholeNumbersAreNotTakenForAFractionThatTheColumnHasNoRoomFor`.
