# `AS OF DELTA $1` was planned on today's table

**Found by** the model testers of history and of the clients' record.

**How it showed.** After a TIMESTAMP column was replaced by a DATE, `due < $2` missed a row at the old delta. A dropped table
could not be read once its name was reused.

**Cause.** Parse tried only the last table of the name, and its older columns only after 42703. Bind parsed every value by those
types before it knew the delta.

**Fix.** `Guesses` tries each table and set of columns that each name has had. Bind parses the delta first, plans for it, and then
parses the rest by that plan's types. The same was wrong, and is fixed, in changes, cursors and EXPLAIN, and for a statement
prepared before `SET delta`.

**Test.** `PreparedPastTest`, whose three tests were seen to fail first. `as-of-parameter-types` and
`old-table-hidden-from-parameter` exit 0.

**Cost.** A statement that fits no version is planned up to 2,000 times before it fails. A value sent in binary for an inferred
type that differs at that delta gets 0A000.
