# `cluster up` took the original for its copy

**Found by** the model tester of the operator's tools. Every node of the copy died on its port, `up` said that they served, and a PURGE hit the original.

**Cause.** `up` asked only for the name of the node at an address. A copy has the same names and the same secret.

**Fix.** A node says which process it is and which data folder it uses, by device and inode. `up` waits for its own nodes only. Before
it starts any, it refuses if a twin holds one of the ports: a node whose port was free would have joined the original. `start`, `add`, `remove`,
`recover` and `backup` with `--dir` refuse likewise, since they too would have acted on the original.

**Not taken.** The process id alone, which would disown a node that was started by hand.

Client commands [followed later](new-copys-clients-reach-original.md).

**Test.** `InterruptedCommandsTest.aCopysCommandsNeverTakeTheOriginalForIt`, which failed before.

**Rerun.** The find exits 0.

**Cost.** One new message.
