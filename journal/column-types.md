# Column types and changes of type

## The problem

An ordinary invoicing schema was refused for CHAR(3), REAL, bare NUMERIC, JSONB, an array and an enum, and so was every `ALTER COLUMN`
that migration tools write. Widening a VARCHAR by add, copy, drop and rename doubled the versions and ended `RESTORE`.

## Where the values lie

The engines know only longs and byte strings, and their hot paths were being tuned, so no type got a layout of its own.

| Type | Chosen | Not chosen, and why |
| --- | --- | --- |
| CHAR(n) | Without its padding, which is added on output. Keys, hashes, ranges and dictionaries then work on the bytes | Padded: `'a'` and `'a\t'` sort wrongly as bytes, and a longer n rewrites every row |
| JSONB | PostgreSQL's own printed form. Output is a copy, and Parquet, ClickHouse and Tarantool get text that their users can read. `->` skips through the text | A binary tree with offsets: faster for one field of a large document, but each read of a whole value and each outside store needs a conversion |
| Enum | The label. Dictionaries make it small, files are readable, and `ADD VALUE BEFORE` changes no row. Order takes a search among the labels | A number: `RENAME VALUE` would be free, but files and servers would show numbers |
| NUMERIC, INTERVAL, arrays | The forms that expressions already had. Parquet and ClickHouse get their text | |

None of the alternatives was built, so these are arguments and not measurements.

A key's bytes decide its shard, so a type whose equal values differ in form (1.0 and 1.00) is refused in a key. Taking only
one form of each value was considered: it would refuse a key of 1.50, and PostgreSQL as an engine would need an encoding that keeps the order.

## Changes of type

Each delta has its own schema, so a type that holds the same bytes is only a new schema. For the rest there were three ways:

- **A new column id in the same table**, with every row written again. History stays in one table, but a key cannot change, and INTEGER to BIGINT
  of a key is the commonest change of all.
- **An escape in the key's encoding**, so that four bytes can go on into twelve. Nothing is rewritten, but the escape needs the greatest
  INTEGER, which is just the key that a table has when it has run out.
- **A successor table**, which adding a primary key needed anyway. Chosen, as the one mechanism for keys and values. Its cost is that versions
  do not cross it, so `RESTORE` compares whole tables there, and rights, truncation and purging must be carried back to the predecessors.

`RESTORE` cannot know what `USING amount * 100` meant for older rows. So a column keeps its place among the ids only through a plain cast, and any
other counts as replaced, which `RESTORE` already refused.

## What the tests found

- `RESTORE` put NULLs into a column that had become NOT NULL since: old rows had never needed a check.
- "No array type is ever stored" was wrong. Views of formats 1 and 2 store theirs, with the element's kind as a number, and are converted as they are read.
- Parquet's writer refuses the time 24:00:00, which PostgreSQL has. `export` now says so.

## What timing found

A million rows on three cores of a busy machine, best of three, in milliseconds. Each line is a separate change.

| Query | Before | After | PostgreSQL | Cause |
| --- | --: | --: | --: | --- |
| A join with `jsonb_array_elements` | 16,525 | 1,071 | 568 | A lateral `unnest` ran a plan for each row. It now repeats the rows, and takes each array apart once |
| REAL to text | 1,612 | 171 | 113 | The shortest digits were searched for with BigDecimal. Below 2^24, Java's own are the same |
| JSONB equal to a constant | 642 | 81 | 113 | Both sides were encoded for sorting. Most unequal texts show it at their first unlike byte |
