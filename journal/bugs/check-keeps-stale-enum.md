# A check kept an old copy of its enum

**Found by** a model tester of schema change. After `ADD VALUE`, `CHECK (t::status IS NOT NULL)` refused the new label. After a rename its text named a type that was gone, so `LIKE` and dumps failed. `DROP TYPE` passed it by.
A copy of `CAST(t AS status)` under another search path took another type.

**Cause.** A stored expression holds its types by value, and a type's changes reached only columns. The printer knew only `::` before a bare name.

**Fix.** From version 4 those changes reach defaults, constraints and the conditions of indexes too, and a drop needs `CASCADE`. The printer knows both forms of cast, with or without a schema.
A copy that a rename had already left behind stays as it is.

**Test.** `TypesOfExpressionsTest`.
