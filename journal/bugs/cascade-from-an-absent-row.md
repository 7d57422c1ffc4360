# A delete of an absent key set off a cascade

`DELETE FROM parent WHERE id = 6` stages a delete whether or not the key has a row, and so does a COPY with `sys_op`. The values that a
foreign key had lost were read from those keys, on the guess that an absent parent has no children. Under a deferred or `NOT VALID` key it can have some, and
`ON DELETE CASCADE` then deleted them, though the statement had deleted nothing.

The comparison of random transactions with PostgreSQL found it in two of twelve seeds: PostgreSQL refused a COMMIT for its orphan, and here the
orphan was gone. No release had it. Such keys now look the old row up, and `constraints.sql` has the case.
