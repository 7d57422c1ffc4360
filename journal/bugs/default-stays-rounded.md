# A numeric default kept its old type's rounding

**Found by.** A model's review of the code.

**How it showed.** `NUMERIC(4,2) DEFAULT 0.077` gave 0.080 as `NUMERIC(5,3)`, and `REAL DEFAULT 0.1` gave 0.10000000149 as a double.

**Cause.** A constant default was stored as a value of its column.

**Fix.** A decimal is kept with all its digits. A number that another type would round is kept as it was written, and costs what a computed default does. Defaults that were stored earlier stay as they are.

**Test.** `WrittenMeaningTest`.
