# Grouping sets took two columns of a subquery for one

**Found by** the generated comparison with PostgreSQL, in CI, with seed 459834069.

**How it showed.** A `CUBE` over two columns of a subquery gave the wrong rows. The smallest form:

```sql
SELECT x, y FROM (SELECT a AS x, a AS y FROM t) s GROUP BY CUBE (x, y);   -- no row had x without y
```

**Cause.** A subquery, a `WITH` query or a view that selected one value twice exposed one column under both names.
Grouping sets know a key by its column, so a set that had `x` had `y` too.

**Wrong guesses.** The failing query was full of `FILTER`, `to_char` and `AT TIME ZONE 'EEST'`, and ran on the column engine. None
of that mattered. The next guess was PostgreSQL 15's known fault in sorting grouping sets, but 15 and 18 agree on the small form.

**Fix.** `Workspace.materialize` gives each selected value a column of its own.

**A failed attempt.** Keys such as `a > 5` and `a > 5 AND true` are also one key here, and two in PostgreSQL. Comparing how keys
were written, and refusing two spellings, caught only some pairs: PostgreSQL itself merges `a = 5` with `a IN (5)`, and `a + 2` with
`a + (1 + 1)` in the select list but not among the keys. It was taken out. Only a query that groups by one expression twice, in two
spellings, can tell, and `docs/sql.md` lists that difference.

**Test.** Four lines of `queries.sql` in `PostgresAgreementTest`, one of them the shape of the query that CI met. All four failed before the fix.

**Cost.** One copied column for each repeated value of a subquery.
