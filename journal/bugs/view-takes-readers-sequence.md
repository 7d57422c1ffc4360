# A view's nextval took the sequence on its reader's path

**Found by** a model tester of SQL.

**How it showed.** A view with `nextval('invoice_no')` gave another schema's numbers to a reader with another `search_path`.

**Cause.** The string was resolved each time that the view ran.

**Fix.** A new view keeps the id of each sequence that a string names, and the schema of any other `regclass`. It follows a rename, and `DROP SEQUENCE` needs `CASCADE`. At version 3 it keeps only the schema.

**Test.** `KeptNamesTest`, seen to fail first.

**Cost.** An older view did not record its writer's path, and must be replaced.
