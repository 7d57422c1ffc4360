# How the bugs of format 2 were found and checked

The round started from commit a243c91. That commit takes in format 2 as it had been left, with the fixes for parts A and B of the known bugs. It ended
at 4719c260, and the states below are as of that commit. Each of its bugs has a file in `bugs/`, which begins with the bug's number, or with `new-` if a tester found it during the round.

## Where each stands

| State | Bugs |
| --- | --- |
| Fixed | 1, 3, 5, 6, 9, 10, 12 to 19, 21 to 23, 25 to 27, 29 to 50, D4, D6 to D8, E1, E2 (as 44), part H's first four leads, and the `new-` files unless they say otherwise |
| Fixed but for a case in the README's known issues | 7 and D2, 8, 11, 20 and D1, 24, 28, D9, and [a recovery without a write's sealers](bugs/new-recovery-keeps-write-without-rows.md) |
| New and open, in the README's known issues | The list of terms; [doubts about the clocks after a restore](bugs/new-restore-forgets-steps.md); [a stale guide of a recovery](bugs/new-stale-guide-hides-notes.md); [1,000 column changes in one query](bugs/new-many-columns-stall-catalog.md); `sys.cold_files` beside very many rewrites; a statement that was described before `ALTER TABLE` |
| Fixed, for any node that runs or starts beside the old members | 2 |
| Right at a243c91 already | A1 to A12, B1 to B11, 4, C1 to C3, most of C5, C7's formulas, D12, E6, the catalog's untrimmed history |
| Tried, and no safe fix exists | D10 |
| Loses nothing, and unchanged | D9's placement; E8's `memory_mb`, which is no container limit |
| Did not show at 9165071 | E3: 1,025 million versions were archived in 70 s, and 14,773 reads of old deltas during and after it were right. D5 and E5: each seed passed thirty minutes of faults |
| Not reached | D3, D11 and E4, which are about speed; E9 |
| Features, so left as they were | C4, C6, `--version`, resuming a backup |

E7: the change to `MovesTest` is not in this history, and `LimitsTest` has only gained cases.

## Checks from outside

| Code | Testers | New bugs | The record of clients' requests |
| --- | --- | --- | --- |
| a243c91 | Core, clients, operator's tools | In every part | 18,321 commits and 77 faults broke only the rules of known bugs |
| 1c9bbdd | The same three parts, with new testers | 21 | Seed 70107, 15 minutes: 20,814 commits, 72,509 reads and 65 faults broke no promise. The one case flagged was a read that `TRUNCATE HISTORY` may cut off |
| 37732c3, ccc1a71 | Core and operator's tools, on the fixes since. The tester of clients only read code | 8, one of them a lost delta that a fix had caused | Seed 90210377, 15 minutes: 29,291 commits, 91,867 reads and 80 faults broke no rule |
| 9165071 | The same three parts, with new testers | 16 | Seeds 7710001, 7710002 and 7710008: 16,010 commits, 58,720 reads and 34 faults broke no rule. A record of definitions beside rows showed [one bug](bugs/new-leading-if-exists-is-forgotten.md) |
| 3b11bb2 to ea6e6ed | The fixes to the gateway and the loader | 7 | Not checked |
| 5d4c38e | Core, clients, recovery and data tools, with new testers | 14, of which two lost deltas and four answered wrongly | Seeds 330071 to 330073: 29,190 commits, 115,555 reads and 50 faults showed [one bug](bugs/new-full-leader-exits.md). Two flagged reads were ones that `TRUNCATE HISTORY` may cut off |
| ad52f4a to 6502eff | The fixes to cold listings, Raft and recovery, the gateway, and engine nodes | 10, most of them caused by those fixes | Seed 441207 at 1f83b26, 15 minutes: 26,766 commits, 81,515 reads and 77 faults broke one rule, through [a fix that was then undone](bugs/new-unnamed-statement-races-alter.md). Seed 441208 at 73dbc50, 200 s: no rule broken |
| fafe0af | Core, clients and operator's tools, with new testers | 8, of which one lost acknowledged writes in plain use | Seeds 5170701 and 5170702, 26 minutes: 25,284 commits, 94,181 reads and 92 faults broke no promise. One flagged read was one that `TRUNCATE HISTORY` may cut off |
| a1a71db to 2c2dd2b | The fixes to definitions, clocks and small changes | 8, of which one was caused by a fix | 1,533 commits and five faults broke no rule |
| 3a4c33b, abe9d32 | The fixes to recovery and engine nodes; the last clock fixes by reading only | 1 | Seed 770183 at abe9d32, 15 minutes: 14,129 commits, 60,214 reads and 56 faults broke no rule |

No tester has seen aa3a296, or run the fixes for slow links, borrowed turns, snapshot installs and a reader's hold. Nobody else has checked the changes since fafe0af to `ClusterClockTest`, `AcknowledgementTest`,
`LongRowScansTest`, `RisingFloorTest`, `ColdFilesTest`, `DefinitionsTest` and the catalog's `RecoveryTest`.

At abe9d32, at a load average near 275, 75 of the 83 scripts from before the round were right. Four need adapted copies, which were not run again. `partial-upsert-chunk-too-large`, `long-expression-ends-nodes`
and `lookup-blind-on-lagging-copy` got 55000, and `like-ignores-timeout` found the gateway busy afterwards. The whole suite, run beside them at 3a4c33b, failed `moves`, the moves of history (seed 288907533) and the minute of random faults (seed 843265565).

Testers who wrote none of them read every change to a fault test from 9165071 to 6502eff. Three had dropped something: an assertion of the catalog's `RecoveryTest`, a case of `CopiedClusterTest`,
and the second node of each engine in `ReusedDeltasTest`. Each was put back, and another tester found them as strict as before.
A tester also checked [the new wait of `real-engines`](bugs/new-altered-table-starves-slow-engine.md): the old one asked for what is not promised, and the new one is as strict about what is.
It no longer notices a server that is steadily slower than the writers, unless its backlog takes over 120 s.

At befbc03, 75 of the 83 scripts from before the round were right, three were cut off for time and were right at 9165071, and four could not set their trigger up (`failed-install-wedges-follower`,
`damaged-length-in-data-file`, `rebuild-restarts-as-floor-rises`, `leader-snapshot-stops-follower`). Those four have since passed, three of them as adapted copies. `like-ignores-timeout` timed out rightly but found the gateway busy
afterwards, at a load average of 150. A second run passed, with the gateway as busy as in the control. Warming up is the likely cause.

The tester of the operator's tools also read every change to a fault test. All were as strict or stricter but one, in `ScrubTest`, which is now back as it was
([bug 48](bugs/48-archive-needs-both-copies.md)). The later changes to `ScrubTest`'s late witness and to `BadDiskTest`, up to 9165071, were checked separately, and none was weaker.

## Generated tests on more seeds

| Test | Size | Failures |
| --- | --- | --- |
| `PostgresOracleTest` | 81 seeds from 459834069 early in the round, 83 from 600736563 at ccc1a71, and 200 at 9165071; the suite draws 4 | None |
| `BadInputTest` | 50 runs early; 50 runs and 2.4 million more mutations at ccc1a71 | Bug 32; [a star as a name](bugs/new-star-as-function-name.md), and the test's own heap |
| `PostgresAgreementTest`'s two generated cases, `PartialChangesTest` | 50 runs | None |
| `StatementFuzzTest`, `CopyAgreementTest` | 75,000 and 7,500 rounds | None |
| `HttpServerTest`, `PackerTest`, `WireFuzzTest` | 50 runs, 50 runs and 100,000 rounds, early | None |
| `SimulationTest` | 20,000 seeds from 310700000 at 52a37f9, and 2,000 from 410700000 at e20a9e1; the suite runs 200 | None |
| `RealEnginesTest` | 50 seeds from 906244324 at a1a71db, with 10,572 queries | No difference. They outlasted the method's limit of 600 s, which is meant for one |
| The 13 fault tests of `testing/torture` | Four times, from e20a9e1 to 2c2dd2b, two at once on 11 cores | `moves` twice, as below |

`moves` found four times that "the readers fell too far behind". Seeds 716672749 and 466862547 shared 32 cores with seven or eight other clusters and builds, and passed on an idle machine.
Seeds 640230624 and 286271695 shared 11 cores with two other clusters, and were not replayed. No answer was wrong. Its two connections must make 200 reads a second, so it fails once a read takes
over 10 ms for long. Within the whole suite on 32 cores, the longest backlog was 2.3 s of the 30 allowed. The test is unchanged.

## What the fixes cost

`./isochron bench --ahead`, three times alternately on an idle machine of 32 cores. Every read and total was right.

| | a243c91 | abe9d32 |
| --- | --- | --- |
| Seconds until applied, for each GB | 3.41, 2.75, 1.98 | 2.07, 3.44, 2.18 |
| Worst delta of ten, s | 4.5, 3.2, 2.3 | 2.4, 6.5, 2.7 |
| Worst acknowledgement, s | 3.7, 2.4, 1.3 | 1.6, 5.6, 1.7 |
| Worst read p99 within a delta, ms | 7, 10, 13 | 12, 3,224, 9 |
| CPU seconds of the whole run | 2,801, 2,232, 2,126 | 2,096, 2,257, 2,182 |

The usual delta differs by less than the runs do. But in one run with the fixes, reads stalled for 1 to 3 s in three deltas. They stalled once for 0.7 s in three runs of ccc1a71, and never in six of a243c91.
The cause was not found, and nothing was tuned.
