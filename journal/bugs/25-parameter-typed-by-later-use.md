# A parameter that was used twice took the wrong type

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** 18:00 was stored as 00:00, money was computed in doubles, and `007` became `7`.

**Cause.** Types were read off the finished plan, in its order, which puts WHERE before the select list.

**Fix.** `ParameterTypes` learns them while binding, and clauses are bound in PostgreSQL's order. Uses that would read one value
differently, as a DATE and a TIMESTAMP column do, get 42P08. Text gives way to a later use only if the statement cannot be planned
otherwise.

The first version missed WITH queries, which are bound where they are used, and refused `grouping()` beside a parameter. Comparing
more forms with PostgreSQL showed both.

**Test.** `PostgresAgreementTest.parametersGetTheSameTypes` and `aParameterThatTwoColumnsWouldReadDifferentlyIsRefused`; 15 of
their cases were seen to fail first. `parameter-typed-by-later-use` exits 0.

**Cost.** Where an untyped parameter is used twice, a WITH query and the select list of a grouped query are bound once more. A
statement with untyped parameters that fails is planned twice.
