# A cluster of version 3 lost an update in a resumed write

**Cause.** Version 3 does not store the delta from which a shared write has read, so the connection that resumed it could not check it.

**Fix.** `resume_write()` is refused below version 4, and [the version rises by itself](../automatic-upgrades.md).
