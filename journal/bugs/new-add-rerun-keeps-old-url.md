# A rerun of `cluster add` with another URL left the rows in the first server

**Found by** the model tester of the operator's tools, on the fix for [a rerun of `add`](new-add-rerun-adds-second-node.md), which caused it.

**How it showed.** `add valkey --url A` was interrupted once its node ran. `add valkey --url B` said "added", and the URL's file said B, but every row went to A.

**Cause.** The rerun took the running node up and overwrote its URL, which a node reads only when it starts.

**Fix.** A rerun with another URL is refused, and told to use the first or to remove the node.

**Not taken.** Restarting the node, which `--config` cannot do, and which would leave keys in A.

**Test.** `InterruptedCommandsTest.aRerunOfAddDoesNotPassAnotherServerOffAsTheFirst`, seen to fail first. **Rerun.** The find exits 0. **Cost.** None.
