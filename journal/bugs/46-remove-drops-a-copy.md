# `cluster remove` took away one of several copies

**Found by** the model tester of the operator's tools. A table with `memory*2` was left with one memory copy, and nothing said so.

**Cause.** A retirement was refused only if the node's engine would have no copy at all.

**Fix.** `Retirement` refuses if fewer nodes of the engine would stay than a table asks for. It also refuses if a node that is leaving already
would be left with nowhere to put a copy. Entries of format 1 replay under the old rule, by a new field of `RetireNode`.

**Tests.** `TablesTest.aNodeCannotLeaveWithOneOfSeveralCopiesThatHasNowhereToGo` and `aNodeCannotLeaveIfAnEarlierLeaverNeedsItsMachine`; both failed before.

**Rerun.** The find exits 0.

**Cost.** A field in the log's entries.
