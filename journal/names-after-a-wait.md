# Names are resolved again after a wait

A lock is on a table's id, and a statement has only a name. While it waits, the name may pass to another table: by a rename, a drop,
a replaced view, or a new table earlier on the search path.

`NamedTables` is the one place where a statement takes the tables that it has found by name. Every definition is an event, so one
comparison tells whether anything was defined between the state in which it found them and the state that shows its lock. If so,
it finds them again. A definition begins again as a whole, since it may also have read columns and rights.

- It keeps its locks from one attempt to the next. Otherwise it would lose its turn, and other connections' temporary tables could starve it.
- At the end it frees the tables that its last attempt did not ask for, as PostgreSQL does.
- The catalog needs no new command, so this works at every version of a cluster.
