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

## What those fixes missed

| Gap | Fix |
| --- | --- |
| `CHECK TABLE` asked for the votes after the checksums. On real processes, with one copy's files swapped, a hurried copy answered, was rebuilt from its family, and then had a vote for its old answer. The right engine was named | An engine has no vote if one of its copies was being replaced at any time in the check |
| A copy waited without end for kin that was up, but could not open or apply | It waits a minute for those too, counted from when one was last whole |
| If a hurried copy was all that was left, no other could be built from it. The latest rows stayed on one disk, and `await_applied` did not return | Another hurried copy may read from it, since that is compared afterwards too |

**Left.** A copy that ends up with no word from its family still votes, as does any plain rebuild that had to turn to another family. A lasting mark on it would stop seals and archiving for a table whose family is gone,
and waiting without end would leave the shard a copy short.
If that family is wrong, the copy helps it to outvote the right one, and confirms it for a seal. Two tests in `ScrubTest` show that, and are expected to fail.
A fix must record where each copy came from, until a scrub has found it equal to an independent one.
