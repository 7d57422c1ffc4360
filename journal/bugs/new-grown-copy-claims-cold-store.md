# A new or emptied node in a copy of a cluster deleted the original's cold history

**Found by** the model tester of the operator's tools, in a `cp -a` copy of a cluster of format 1.

**Cause.** Only a node whose own folder looked copied was kept from the first claim on the store. A fresh folder does not.

**Fix.** Before the first claim a node asks the catalog's members too, and holds back unless most of those that answer are no copies (`Provenance`).
Touching its `identity` overrules them.

**Test.** `ProvenanceTest`. It uses the new class, so it did not run against the old code; the find did, and failed.

**Rerun.** The find exits 0 on real processes, with a node added and with one emptied.

**Cost.** A cluster whose members' folders were mostly moved with their times, before its first claim on a store outside its folder, needs that one `touch`.
