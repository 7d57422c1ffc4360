# `DEFAULT` among the keys of an `UPSERT` replaced a row

**Found by** a model tester of the fix for generated keys.

**How it showed.** `UPSERT ... VALUES (DEFAULT, 'new'), (50, 'other')` overwrote the row that had the sequence's next number.

**Cause.** Keys counted as generated only if every row left them out.

**Fix.** The plan lists the rows that draw their keys, and those must be new (`MixedKeys`).

**Test.** `GeneratedKeysTest.aDefaultAmongTheGivenKeysOfAnUpsertReplacesNoRow`.

**Cost.** In a shared write, such a statement's given keys too must meet no other stream's.
