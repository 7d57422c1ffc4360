# Every bug of the round of correctness

The round started from commit a243c91. That commit takes in format 2 as it had been left, with the fixes for parts A and B of the known bugs. Every later
commit is this round's. Each file here is one bug, and begins with the bug's number, or with `new-` if a tester found it during the round.

## Where each stands

| State | Bugs |
| --- | --- |
| Fixed | 1, 3, 5, 6, 9, 10, 12 to 19, 21 to 23, 25 to 27, 29 to 50, D4, D6 to D8, E1, E2 (as 44), part H's first four leads, and the `new-` files unless they say otherwise |
| Fixed but for a case in the README's known issues | 7 and D2, 8, 11, 20 and D1, 24, 28. D9 can still cost one extra rebuild, which loses nothing |
| New and open, in the README's known issues | The list of terms; a lost listing among a failed move's files; `sys.cold_files` beside a rewrite; scans over a slow link; `ARCHIVE HISTORY` of long rows on small nodes; a statement that was described before `ALTER TABLE` |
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
| 9165071 | The same three parts, with new testers | 16 | Seeds 7710001, 7710002 and 7710008: 16,010 commits, 58,720 reads and 34 faults broke no rule. A record of definitions beside rows showed [one bug](new-leading-if-exists-is-forgotten.md) |
| 3b11bb2 to ea6e6ed | The fixes to the gateway and the loader | 7 | Not checked |
| 5d4c38e | Core, clients, recovery and data tools, with new testers | 14, of which two lost deltas and four answered wrongly | Seeds 330071 to 330073: 29,190 commits, 115,555 reads and 50 faults showed [one bug](new-full-leader-exits.md). Two flagged reads were ones that `TRUNCATE HISTORY` may cut off |
| ad52f4a to 6502eff | The fixes to cold listings, Raft and recovery, the gateway, and engine nodes | 10, most of them caused by those fixes | Seed 441207 at 1f83b26, 15 minutes: 26,766 commits, 81,515 reads and 77 faults broke one rule, through [a fix that was then undone](new-unnamed-statement-races-alter.md). Seed 441208 at 73dbc50, 200 s: no rule broken |

No tester has tried to break ae71842, or d5b5cdb and the commits after it, and no record covers those after 73dbc50. The cost of the fixes since ccc1a71 is not measured.
Testers who wrote none of them read every change to a fault test from 9165071 to 6502eff. Three had dropped something: an assertion of the catalog's `RecoveryTest`, a case of `CopiedClusterTest`,
and the second node of each engine in `ReusedDeltasTest`. Each was put back.

At befbc03, 75 of the 83 scripts from before the round were right, three were cut off for time and were right at 9165071, and four could not set their trigger up (`failed-install-wedges-follower`,
`damaged-length-in-data-file`, `rebuild-restarts-as-floor-rises`, `leader-snapshot-stops-follower`). Those four have since passed, three of them as adapted copies. `like-ignores-timeout` timed out rightly but found the gateway busy
afterwards, at a load average of 150. A second run passed, with the gateway as busy as in the control. Warming up is the likely cause.

The tester of the operator's tools also read every change to a fault test. All were as strict or stricter but one, in `ScrubTest`, which is now back as it was
([bug 48](48-archive-needs-both-copies.md)). The later changes to `ScrubTest`'s late witness and to `BadDiskTest`, up to 9165071, were checked separately, and none was weaker.

## Generated tests on more seeds

| Test | Size | Failures |
| --- | --- | --- |
| `PostgresOracleTest` | 81 seeds from 459834069 early in the round, 83 from 600736563 at ccc1a71, and 200 at 9165071; the suite draws 4 | None |
| `BadInputTest` | 50 runs early; 50 runs and 2.4 million more mutations at ccc1a71 | Bug 32; [a star as a name](new-star-as-function-name.md), and the test's own heap |
| `PostgresAgreementTest`'s two generated cases, `PartialChangesTest` | 50 runs | None |
| `StatementFuzzTest`, `CopyAgreementTest` | 75,000 and 7,500 rounds | None |
| `HttpServerTest`, `PackerTest`, `WireFuzzTest` | 50 runs, 50 runs and 100,000 rounds, early | None |
| `SimulationTest` | 20,000 seeds from 310700000 at 52a37f9; the suite runs 200 | None |
| `RealEnginesTest`, and each fault test five times | Not reached | |

`moves` twice found that "the readers fell too far behind" while the suite shared 32 cores with seven or eight other clusters and builds: seed 716672749 at a load average of 200, and seed 466862547 at 300.
No answer was wrong. On an idle machine the first seed's longest read took 461 ms. The test is unchanged.

## What the fixes cost

`./isochron bench --ahead`, three times alternately on an idle machine of 32 cores. Every read and total was right.

| | a243c91 | ccc1a71 |
| --- | --- | --- |
| Seconds until applied, for each GB | 2.38, 2.16, 2.27 | 2.42, 2.71, 2.41 |
| Worst delta of ten, s | 2.7, 3.1, 2.7 | 3.2, 3.2, 3.7 |
| Its acknowledgement, s | 1.9, 2.2, 1.7 | 2.6, 2.4, 3.0 |
| Worst read p99 within a delta, ms | 20, 13, 11 | 675, 7, 8 |
| CPU seconds of the whole run | 2,776, 2,024, 2,246 | 2,142, 2,123, 2,196 |

A usual delta takes about 2 s in both. With the fixes, some deltas of each run were acknowledged about a second later, and reads stalled once for 0.7 s. The cause was not found, and nothing was tuned.

## Leads that nobody has tried

- `RangeServer`, `LateWitness`, `LostDeltas` and many rebuilds' scans at once hold long rows that no budget counts.
- A stalled election may raise a sitting leader's term. A snapshot's install drops the writes that a deposed leader had queued.
- A backup that runs across a recovery sends no recovery's id. A recovery may keep an uncommitted `ARCHIVE` whose files were swept. A damaged `lineage` file may rewind every copy to 0.
- A server that is restored between a read and the check of its writer's token can slip past the check.
- `RETURNING last_commit_delta()` gives the previous commit's delta. A statement that reads by a key's prefix, and is answered before its Sync, can get 55P03 from unrelated writes.
- `<> ALL` with 300,000 values got 55000 or 53200 on nodes of 600 MB.
- `recover --config` on a local cluster's file recovers, and then exits 1 for a missing `ca.key`.

Two open bugs have a fix left to try: storing a dispute about the clocks (28), and keeping an early definition's inverse in the catalog (7).
