# SQL that differed silently from PostgreSQL

**Problem.** An outside check found queries with wrong answers that 100,000 random ones had not. The generator made only
what its author had thought of: one `WITH` at the top, constants after `LIMIT`, no ordered subquery, five zones, no parameters.

| Fault | Root | Siblings found by looking for the same root |
| --- | --- | --- |
| A `WITH` query inside `LIMIT` took the wrong literals | The expression after `LIMIT` is parsed by itself, and the query was bound against that text's literals | None; `FETCH FIRST (query)` was a syntax error |
| A correlated subquery lost its `ORDER BY` | Unnesting dropped every sort | `string_agg` over an ordered subquery |
| `'3'::interval day` | A word after a type was taken for an alias | `numeric(5,1) '1.25'` was a syntax error |
| `substring(x FROM '3')` | An overload was missing, so the literal became a number | `substring(x FROM 'a' FOR 'b')` |
| CET without summer time | One table served settings, where a zone's name comes first, and values, where an abbreviation does | `SET TimeZone = 'BST'` was accepted; SGT; an array of TIMESTAMPTZ was folded in UTC |
| `~*` folded all of Unicode | RE2's flag | RE2's `\s` lacks the vertical tab |

## Choices

- **Abbreviations in the session's zone.** PostgreSQL 18 reads `CST` in `Asia/Shanghai` as +08, and 15 as -06. The JDK does
  not keep the abbreviations of the zone data. The 17 that have had another meaning in some zone are listed with those zones, and refused
  there unless the zone agrees at that time.
- **Groups of a regular expression.** RE2 can take the longest match, but divides it as Perl does. The two agree when there is
  no alternative and no repeated group, so other patterns are refused when a group is asked for.
- **A read after the transaction's own change** is refused. The gateway could often answer it from what it keeps for dependent
  changes, but then a program would work in a test and fail at 32 MB.
- **Grouping sets** are a `UNION ALL` of groups. Each is computed beside the data, and the executor learns nothing new. It reads the
  rows once a set; regrouping the finest set's partial states would read them once.
- **Savepoints.** psycopg sets one while SQLAlchemy connects. One before the first change can be honoured exactly, by rolling the whole
  write back, so that is allowed and any other refused.
- **`json_build_object`** stands in SQLAlchemy's reflection, in a subquery over `pg_sequence`. It is planned, and refused if a row reaches it.

## What the wider comparison found

The generator now makes `WITH` in any clause, subqueries after `LIMIT` and `OFFSET`, ordered correlated subqueries, named zones, typed and untyped
parameters, grouping sets, ordered aggregates and shared writes. A run of about 65,000 statements, stopped short of the 100,000 that were
wanted, found no wrong value and four errors where PostgreSQL answers. In three, `MSK` was refused in `Europe/London`, which is mended. In the fourth, as far as the query shows, PostgreSQL never
computed a `to_timestamp` that fails, since its other operand was a constant NULL.

120,000 calls with literals of every look (`calls.sql`) found that `nullif` of a date and a timestamp gave a timestamp. They also showed that a bad
TIMESTAMPTZ literal goes unnoticed where it is never computed, which remains.

## Wrong guesses

- CET, EET, MET and WET were first added to the zones of every random query. Debian's zone data keeps their old definitions and the
  JDK's makes them links, so dates before 1996 differ, as they do between two builds of PostgreSQL. They are asked about recent years only.
- pgJDBC takes results in binary from a statement's fifth run, and then prints them its own way. That looked like 200 differences.

## Keys of groups

Expressions are matched with a group's keys from the leaves up, as they are bound. Runs of AND and OR were flattened before that, so
`c AND (a AND b)` never showed the key `a AND b`. Mostly that was a wrong 42803, but under `ROLLUP (a, b, a AND b)` it read the other keys.
PostgreSQL flattens only a first operand, so it refuses `(a AND b) AND c`, and we now do just the same. The siblings were a whole HAVING that is a key, a key
inside another key, the halves of BETWEEN and of a row's `=`, and the array of an ANY. An implicit cast still does not match an explicit one among the keys.

## Errors of values that nothing reads

Unread aggregates and windows are now dropped like other columns. The harder sibling is a correlated aggregate, which runs as a join with
all the groups of its table, and so divided by zero in groups that no outer row had.

| Option | Why not, or why |
| --- | --- |
| Run the subquery for each row if its arguments can fail | `sum(price * quantity)` can, and would cost a scan a row |
| First keep only the inner rows that an outer row matches | Computes the outer rows twice, and misses a CASE or a LIMIT around the subquery |
| Fall back to the plain plan after an error | Rows may have been sent by then |
| Count a group's failing rows (`Expr.Fails`), and run the subquery itself where an outer row meets such a group | Chosen. The error comes just where PostgreSQL's does. An argument that can fail is computed three times |

Conditions over a join inside the subquery are not guarded so, since hiding an equality would leave a cross product.

## Savepoints in a joined write

`ROLLBACK TO` cancelled a joined write if it was still open, and succeeded either way. Its owner may have committed by then,
so it is now refused once the transaction has changed another connection's write.
