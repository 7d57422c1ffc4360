# SET CONSTRAINTS ignored the schema

**Found by** a model tester of SQL.

**How it showed.** It deferred every constraint of that name, also one that was added later, and a renamed one lost its mode.

**Cause.** Modes were kept by the bare name.

**Fix.** The name is looked up in its schema or on the search path. Modes are kept by table and constraint, and follow renames.

**Test.** `ConstraintEdgesTest`.
