# A copy that was built from the other family witnessed a seal

**What happened.** Before a tag is sealed, a copy of each shard is compared with one of the other family. A [hurried copy](../healing-from-every-holder.md) that had yet to meet its own family could be either of the two. It may have had its rows from the very engine that it was compared with, so that engine's mistake could be sealed. Found by reading; no wrong seal was seen.

**Cause.** Such a copy refused a scrub's digest and the checks of cold files. A seal's sum was written at the same time, and was not on that list.

**Fix.** `Programs.vouches` names all of them. The rows are then read from the copy that was compared, while its node is up, and no longer from whichever answers first.

**Why no test saw it.** None sealed during healing. `LateHistoryTest` does.

## Four more ways

Each was found by reading, and then shown by a test in `LateHistoryTest` or `TableCheckTest`.

| Gap | Fix |
| --- | --- |
| If the compared node died, a seal read on from any copy | It reads only from the two that were compared, and else gets 55000 |
| `CHECK TABLE` counted such a copy's vote, and could name the right engine as the odd one out. The scrub repaired nothing by that | In a dispute it asks the holders how their copies are (`FamilyVotes`). Refusing the read would have failed every check during healing |
| A copy whose family did not answer in 5 s was completed with no comparison | It tries again while any of them is up and may be whole. It waits a minute for one that is down with no successor |
| A rebuild or a catch-up read from such a copy as from its own family | Those scans are refused, as a digest is |

**Left.** A copy that ends up with no word from its family still votes, as does any plain rebuild that had to turn to another family. A lasting mark on it would stop seals and archiving for a table whose family is gone,
and waiting without end would leave the shard a copy short.
