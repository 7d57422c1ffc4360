# A rerun of an interrupted `cluster add` added a second node

**Found by** the model tester of the operator's tools, on the fix of bug 46.

**How it showed.** `add row` was interrupted while it waited for its node. The rerun added `row-3` beside `row-2`.

**Cause.** The mark of an unfinished addition went as soon as the process was spawned, and a rerun took up only nodes that had never booted.

**Fix.** The mark stays until the node serves, and a rerun takes up any marked node that is not leaving. Catalog members [followed later](new-add-catalog-unmarked-too-early.md).

**Test.** `InterruptedCommandsTest.aRerunOfAddFinishesANodeThatHadAlreadyStarted`, seen to fail first. The find exits 0. **Cost.** None.
