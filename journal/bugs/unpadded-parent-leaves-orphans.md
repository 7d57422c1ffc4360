# Changing a parent from CHAR to TEXT left orphans

**Found by** model testers of clients and of tables.

**How it showed.** A child with trailing blanks stayed under a validated foreign key, and its parent could be deleted. A change from REAL to DOUBLE likewise left duplicates under a partial unique index.

**Cause.** That change touches no row, and so was taken to change no equality. But blanks count unless the parent is a CHAR.

**Fix.** It takes each child table, and validates its key again. Any change of type validates the partial unique indexes on its column.

**Test.** `ConstraintEdgesTest.aParentStaysPaddedWhileAChildNeedsThat` and `aWiderTypeBringsNoDuplicateUnderAPartialIndex`.
