# Arithmetic on very long numbers froze a gateway

**Found by** a model tester, as a lead: `sqrt` of numerics of 100,000 digits held a gateway up for 6.5 s.

**Cause.** A call gave way, and looked for a cancellation, by the bytes that it had read, but work on a number grows with their square. A read of a
few rows also took NUMERIC for a type of fixed size, and computed with it on a network thread.

**Fix.** Reading, making, parsing and printing a long number count by that square. A query with a call that gives a NUMERIC of no fixed
precision runs on an ordinary thread.

**Test.** `LargeValuesTest.aFewRowsOfVeryLongNumbersCanBeCancelled` and `arithmeticOnNumbersOfAnyLengthIsKeptOffTheNetworkThreads`, both seen to fail
first. On real processes with three cores, four such queries at once ended within 0.5 s of their `statement_timeout`, and another client's login,
write and read took at most 1.5 s together.

**Cost.** A read by index or key prefix that divides decimals changes threads. One operation on one number still cannot be interrupted.
