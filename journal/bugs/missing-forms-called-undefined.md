# Three forms of functions were called undefined

**Found by** a model tester of SQL.

**How it showed.** `date_trunc` of an interval, and `array_to_string` and `string_to_array` with three arguments, got 42883 in place of 0A000.

**Cause.** Missing functions were known only by name.

**Fix.** `MissingFunctions` knows these forms.

**Test.** `ReadsTest.aMissingFormOfAFunctionIsCalledUnsupported`.
