# A copy that was built from the other family witnessed a seal

**What happened.** Before a tag is sealed, a copy of each shard is compared with one of the other family. A [hurried copy](../healing-from-every-holder.md) that had yet to meet its own family could be either of the two. It may have had its rows from the very engine that it was compared with, so that engine's mistake could be sealed. Found by reading; no wrong seal was seen.

**Cause.** Such a copy refused a scrub's digest and the checks of cold files. A seal's sum was written at the same time, and was not on that list.

**Fix.** `Programs.vouches` names all of them. The rows are then read from the copy that was compared, while its node is up, and no longer from whichever answers first.

**Why no test saw it.** None sealed during healing. `LateHistoryTest` does.
