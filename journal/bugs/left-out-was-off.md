# `left_out` was off in a shared write

**How it showed.** The stored row has 10. Part 0 sends 50, and part 1 sends 20, 30 and 60. Two are late, but `sys.deltas` counted none. After a part that deleted the key, it counted too many. `row_count` was off by as much. The rows were right.

**Cause.** A chunk keeps only a key's last change, so the stream judged the others itself, against the committed row. Also, each delete was staged once more ahead of its whole stream, where it excused the upserts before it.

**Options.** How many of a key's rising values are late depends on what earlier parts leave, and those may not have been sent yet. So the values have to reach the commit.

| Option | Why not, or why |
| --- | --- |
| A chunk for each repeat | A hot key would make half a million chunks |
| Repeated keys in one chunk | A read-back ends its pages between keys, so one page would have them all |
| Keep them in the stream's gateway | A part outlives its gateway |
| Say NULL when two streams have changed one key | It is the usual case in a feed, and the count can be known |
| **Chunks that take no effect, with a suffix on each key** | They are stored, fetched and summed like any other, and a page can end anywhere |

**Fix.** `Superseded`. Such a chunk has only keys and the one column. The commit folds each page with them and without, and the difference is their count. A shard that has none costs one more small request.

**Tests.** `NewerByTest` compares both counts with a model, and so does `Feeder` under faults.
