# One LIKE could not be timed out

**Found by** the model testers of the clients and their open leads.

**How it showed.** LIKE or `strpos` over two long strings, or `regexp_replace` with the flag g, kept a core long after the timeout
and after the client had left.

**Cause.** Their time is the product of two lengths, and cancellation was checked only between batches.

**Fix.** These calls, with `replace`, `split_part`, `translate`, `trim` and any call over long values, count their steps and check
after each million. RE2 reads its text through a wrapper that does so. An engine node checks that its scan is still open.

**Test.** `LargeValuesTest.oneSlowCallCanBeCancelled`, seen to fail first, and `aNodeGivesUpOneSlowCallWhenItsScanIsClosed`, which
needs the new check to compile. `like-ignores-timeout` and `regexp-replace-ignores-timeout` exit 0.

**Cost.** A regular expression pays an addition for each character, and searches for a literal prefix more slowly.
