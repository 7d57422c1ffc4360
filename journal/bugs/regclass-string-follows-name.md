# A `regclass` string in a definition followed the name

**Cause.** Only a default's sequences, and a view's tables and sequences, were kept by id. Any other string was looked up at each use, on the user's path. A `regclass` that was assigned or joined to text became its number.

**Options.** An id for each string fails for indexes, which have none, and for tables, which get a new one when they are rebuilt. It would not reach stored definitions either. Refusing such strings would refuse what dumps hold.

**Fix.** `NamingStrings`: a string is stored with its schema, a rename rewrites the definitions that have it, and a drop is refused or cascades. A bare string of an earlier release is taken to mean its holder's schema, or else `public`. `pg_depend` has a row for each, or a dump would define it ahead of its relation.

Dropping a column, a constraint or an identity counts as a drop. A definition locks what it names (`Define.used`), so a rename cannot miss it. A write is refused if its path gives a bare string another meaning (`BareStrings`).

Below version 5 there is no such lock, so such a definition is refused.

**Test.** `NamingStringsTest`, beside PostgreSQL.
