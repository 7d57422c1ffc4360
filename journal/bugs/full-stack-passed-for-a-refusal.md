# One member's full stack passed for a refusal

**Found by** a model, reading [the fix for bugs in rules](rule-bug-stops-the-catalog.md).

**Cause.** `Machine` turned a `StackOverflowError` into XX000. How much stack a call takes depends on what is compiled, so one member could refuse an entry that the others accepted.

**Fix.** It stops that member, as a full heap does. No statement can cause it: the call graph of the rules has cycles only in nested commands and types, a shard's placement and two single retries, and none deepens with what users define.

**Test.** `FaultyRuleTest.oneMembersFullStackIsNoRefusal`, seen to fail. `ShallowRulesTest` drops a chain of 1,000 views on a stack of 256 KiB.

**Cost.** None.
