# The old bugs, tried again at format 5

Each of 217 earlier bugs has a script that shows it on real processes, and 108 more are cases of SQL or `load`. Over a hundred of the scripts had not run since the catalog
began to log results, conflicts went by key, and healing was rewritten. All were run again, at a load average of about 80 to 350 on 32 cores. **No bug had come back.**

| What | Commit | Result |
| --- | --- | --- |
| 216 scripts, unchanged | fe92f421 | 211 right, 5 undecided, and none showed its bug |
| `archive-entry-too-large`, which needs 15 GB of disk | ff4d0cb8 | Right |
| The five undecided, four of them adapted | ff4d0cb8 | Right |
| The 15 scripts of the bugs known at 878c1505, five of them adapted | a6560a84 | Right |
| Seven scripts of healing and of loads, after both had changed | 5104ba40 | Right |
| The 108 cases | fe92f421, 5104ba40 | Right |
| `./isochron demo` | 5104ba40 | The engines agreed at every delta. None of 14,013 reads failed, was wrong or was stale |

## The undecided

| Script | Cause | What was done |
| --- | --- | --- |
| `format-3-loses-update` | `resume_write()` is now refused below version 4 | The copy accepts 0A000 that names `cluster upgrade`, and demands the same rows |
| `narrow-sequence-repeats` | The restored sequence now stops | The copy accepts 2200H if `restore` named the sequence, nothing is saved, and `setval` releases it |
| `watch-in-container-saves-half` | It renames its first file in before the loader listens, so that file waits | The copy waits for `watching`, and also demands the whole file once it has a marker |
| `long-expression-ends-nodes` | It expects 53200 or a length of 1,000,012. The answer was 1,000,006, as in PostgreSQL 18 | The copy expects that |
| `rebuild-restarts-as-floor-rises` | The copy was not rebuilt within 50 s, at a load average near 300. No try was logged as stuck | Unchanged, it took 27 and 20 s at a load average near 120. When the bug was found its control took about 4 s, so a slower rebuild is not ruled out |

`child-before-parent-stops-ingest` and `late-parent-delete-takes-newer-children` pass unchanged, but end where `ingest` refuses an enforced foreign key.
Their copies demand that refusal, run the statement that it names, and then demand the source's rows.

Four other scripts of Debezium pass by a stop that [the manual](../docs/ingest.md) describes: for bytes of unknown spelling, a gap of compaction, another key at the source, and a truncation.
No script was run without its trigger.
