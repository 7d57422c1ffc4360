# Calcite parses; we bind

## The problem

Queries must get PostgreSQL's answers, names and types, or be refused. The plan was that Calcite
1.42 would parse, validate and convert, and that we would translate its relational tree.

## What was tried

Calcite's types and constant folding were already known to differ from PostgreSQL's. So the trial
kept them out of the way: every column of type ANY, and coercion, simplification, subquery expansion
and decorrelation off. That leaves Calcite only names, scopes and groups. Seventeen queries that
stress those went through it (lenient conformance, tables `t`, `u` and `v` with columns `id`, `a`,
`b`), and the trees were read against PostgreSQL's rules.

| Query | Calcite |
| --- | --- |
| `select a as b from t order by b + 1` | **Wrong tree**: sorts by `a + 1`, not by the table's `b` |
| `select * from t full join u using (a) full join v using (a)` | **Wrong tree**: compares `v.a` with `t.a`, not with the merged column, and so loses matches |
| `select * from (select a as c, b as c from t) x` | Refused as ambiguous |
| `select * from t group by id` | Refused; it had not been told that `id` is the key |
| `(select a from t limit 2) order by a` | `UnsupportedOperationException` |
| The other twelve, nine of them with correlated subqueries | No fault seen |

The expected trouble was correlated subqueries, and that guess was wrong: the faults were in plain
queries. Each could probably be worked around, but two silent ones in seventeen said that there were
more, and that finding them would cost more than binding does.

## What was chosen

Calcite's parser, with a binder of our own (`sql/bind`) that makes the executor's typed expressions
directly. What that gives up is Calcite's optimizer rules. The rewrites that matter without
statistics are small when columns have ids in place of positions (`sql/logical`): conditions move
without being renumbered, and a subquery is correlated exactly if it uses an id that it does not make.

Our lexer stands in front of the parser, because Calcite's has other strings, operators and reserved
words. It hands over one token to a line, names quoted and values as `?`, so a position in Calcite's
tree is a token's number. Utility statements and plain `VALUES` never reach Calcite.

## Figures

One run on a shared 32-core machine with a load average over 100, so only good for ranking.

| | Time |
| --- | --- |
| Recognising `BEGIN; COPY ...; COMMIT` in a cold process | 0.14 s |
| Loading the planner in that process (`Planner.warmUp`) | 5 s |
| Planning a point read; a join with GROUP BY | 0.11 ms; 0.25 ms |
| Lifting the key out of a point read for the plan cache | 1.2 µs |
| Planning an UPSERT of 10,000 and of 100,000 rows of five values | 31 ms; 367 ms |

## What the oracle caught

- A 53200 over the "small" tables looked like a leak in a correlated subquery, and was the test's own mistake. Their history
  had grown them to 26 and 36 rows, a cross join made 935, and its join with itself 292,249, under two windows. PostgreSQL
  spills that to disk, and a test's gateway gives a query 75 MB. Accepting every 53200 would hide real leaks, so one is
  accepted only where PostgreSQL's plan shows 50,000 rows in one run of a step.
- Parentheses do not divide a query from an ORDER BY after it. In `(select a from t limit 2) order by
  a`, PostgreSQL sorts first and then limits; the first binder did the reverse.
- `LIMIT` takes an expression, and Calcite's grammar only a value. The expression is now parsed apart.
