# Catalogs as views, and just enough arrays

## The problem

psql and pgJDBC describe a table with queries over `pg_catalog`. Logging them on a real PostgreSQL 15
showed what that takes: `\d t` alone sends nine queries, with `ARRAY(subquery)`, `= ANY (column)`,
subscripts and casts to `regclass`, mostly over catalogs that are empty here. pgJDBC lists a key's
columns with a set-returning function in a select list. Their text changes between versions, so
matching it would break with the next release.

## Catalogs

Six small relations come from Java, and everything else is a view in one SQL file, bound just as a
user's view is. Writing each catalog's rows in Java was the alternative. It was not tried: most columns
are constants, which SQL states in a few words.

Writing those views found two faults in plain SQL. Calcite takes no `WHERE` without a `FROM`, and it
reads `FROM f(g(1))` as a table with a list of extra columns. Both were syntax errors until then.

## Arrays

`key = ANY ($1)` had to become lookups. Three ways were weighed, on paper:

| Way | Against it |
| --- | --- |
| An ordinary function | A constant argument is repeated for each row of a batch, so 100,000 keys would take a gigabyte |
| A semi join with `unnest` | Runs in the gateway under an `OR`, and confuses a NULL array with an empty one |
| An evaluator that takes a constant array apart once, and then is an `IN` list | The scan must recognise one more form of condition |

The last was chosen. An array's bytes sort as its elements do, so sorts, groups and joins needed no
change. That is untrue for elements with several forms (1.0 and 1.00), so such arrays are refused
wherever they could be compared.

## Views

A view keeps its text and the delta at which it was made. Its tables are shown to that text with the
columns and names of that delta, found by id, so `SELECT *` and renames behave as in PostgreSQL with
no stored plan. The price is that the catalog does not know which columns a view uses, and so protects
them all from being dropped.
