# `RESTORE` past a new key gave an old row's values to a later row

**Found by** a model tester of [the fix that pairs rows](restore-renumbers-a-newer-key.md), which caused it. After a key grew to `(tenant, id)`, the old row of `main` was deleted, and its values went to the same id of `acme`.

**Cause.** Among today's rows with one former key, the lowest key was taken.

**Fix.** Where the key grew by a column with a constant default, only a row with that value is a match. Otherwise one with the wanted values comes first, and then the oldest version.

**Tests.** `DefinitionEdgesTest.anOldRowNeverPassesToAnotherTenant` and `aLaterRowWithTheSameFormerKeyIsTheOneToGo`.

**Cost.** Such a restore reads the old rows twice.

**Since replaced** by [pairing at the delta that made the key](../column-fillings.md).
