# `regclass` is a type

**Problem.** A `regclass` was a BIGINT, and the binder made it a name where it saw the cast in the syntax. Three patches each taught it one more place: a select list, a join of texts, a `CASE`.
Through a subquery, an array, JSON or `to_regclass` it was a number, or else a name that sorted and compared as text.

| Option | Why not |
| --- | --- |
| Look further through the syntax | A column of a subquery has none |
| A new kind of type | Every engine, codec and kernel switches on the kind, and none ever stores one |

Chosen: a BIGINT with a scale that tells `regclass`, `regtype`, `regnamespace` and `regrole` apart. It flows like any type. Every conversion passes `Exprs.convert`, which asks `ObjectIdCasts`,
and every call passes `Functions`. A statement's result becomes names at its very top, so tables, stored views and the protocol see TEXT as before. The patches are deleted.

An `oid` is a BIGINT here, so a choice that begins with a real `bigint` and goes on with a `regclass` is a number, as it is in PostgreSQL after an `oid`.

`ObjectIdAgreementTest` compares about 200 statements with PostgreSQL.

## Arrays and functions

A cast to `regclass[]` was a syntax error, and `1299::regproc` gave `1299` where PostgreSQL gives `now`. Arrays now convert an element at a time, through the same `ObjectIdCasts.to`.
A stored definition refuses the cast, since renames rewrite whole strings and not elements.

Giving functions PostgreSQL's oids would need its table of 3,000, with overloads that Isochron resolves otherwise. So whatever needs one gets 0A000. That is raised for a row and not at binding, since tools cast the columns of the empty `pg_proc`.
