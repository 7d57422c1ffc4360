# A long template of `to_date` ended a gateway or a node

**Found by** the model tester of the clients.

**How it showed.** `to_date('2027', repeat('-', 3000000) || 'YYYY')` ran out of heap.

**Cause.** Each character of a template became an object, with no limit. `to_char` had the same flaw.

**Fix.** A template has at most 1,000 characters, or gets 54000.

**Test.** `LargeValuesTest.aTemplateOfAnyLengthIsQuicklyRefused`, seen to fail first. `to-date-template-ends-nodes` exits 0.

**Cost.** A new limit.
