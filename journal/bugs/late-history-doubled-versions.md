# History that was added late doubled versions

**What happened.** A [hurried copy](../healing-from-every-holder.md) answered with some old versions twice. The simulation showed two ways:

- History was archived twice while the copy waited to be completed, with a catalog member away the second time. The copy raised its floor, and then took a lower one from a peer. It had 8,042 versions of 8,030, until it next dropped history.
- A copy that had dropped versions was being rebuilt in a hurry, as after a recovery of the catalog, and that failed. The old files opened again under the new mark, and were completed. It had 10,020 versions of 8,020, for good.

**Cause.** Raising a floor removes nothing until a merge is worth it. Lowering it showed those versions again, beside the ones that were fetched.

**Fix.** History is added only to a copy that has never dropped any. A provisional copy keeps its floor, and only an empty copy is hurried. So a copy that has history is also never replaced by one that has none. Having the engines remove what lies below the old floor would have cost a rewrite of every run.

**Why no test saw it.** Small copies are merged at once, and a release waits for the lost copy until stages crowd. `LateHistoryTest` takes both away.
