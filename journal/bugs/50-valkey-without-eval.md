# `cluster add` accepted a Valkey user who may not run EVAL

**Found by** the model tester of the open leads. The node's copies stuck at their first change.

**Cause.** The check sent only INFO.

**Fix.** It tries every command that the engine uses, inside a script too, on a key that does not exist.

**Test.** `ValkeyContractTest.aUserWhoLacksARightIsRefusedAtOnce`, which failed before.

**Cost.** None.

**Rerun.** The find exits 0 on real processes.
