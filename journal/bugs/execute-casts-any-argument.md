# `EXECUTE` cast arguments of the wrong type

**Found by** a model tester of clients.

**How it showed.** `EXECUTE p (true)` gave an integer parameter 1. PostgreSQL refuses with 42804.

**Cause.** Each argument got an explicit cast.

**Fix.** Its type must convert on assignment. Text is still read as any type, like a string with no type.

**Test.** `ConversionEdgesTest.theArgumentsOfExecuteAreConvertedAsByAssignment`.

**Cost.** The arguments of SQL's `EXECUTE` are planned twice.
