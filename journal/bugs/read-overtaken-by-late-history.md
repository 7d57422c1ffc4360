# A read of an old delta missed rows while its copy was given its history

**What happened.** A read of a few rows, by a key's first columns or by an index, asked a [hurried copy](../healing-from-every-holder.md) for a delta below its floor. If the history arrived during the read, the answer lacked every row that had changed since. Found by reading, and shown in the simulation.

**Cause.** These reads checked the floor only after reading. That was enough while floors only rose.

**Fix.** Every read checks before and after (`CopyHandle.requireHistory`). The others did already, since they choose between the engine and the cold store by the floor.

**Why no test saw it.** None stopped a read between the engine and the check. `LateHistoryTest` does.
