# Bugs that the fault tests found

## A node that missed a change of members never found a new member that led

- **Symptom.** `torture --case deposed-leader`, seed 429536600: a minute after the network had
  healed, `gateway-1` still failed every read with 55000. Its log showed no call to `catalog-4`.
  It depends on who wins the election, and an earlier run had passed.
- **Cause.** The gateway was cut off while two members were added, and one of them then became
  leader. It asked only the members in its own state and configuration. All three said that they did
  not lead, and only the leader's feed could have told it of the others.
- **Fix.** A member that does not lead is asked which members it knows (`catalog.members`), and the
  search takes those in (`Leader`).

## The checker refused a lawful 72000 (a fault of the test)

- **Symptom.** Thirty minutes at commit `7076962`, seed 20270105: 11,370 commits and 301,960 reads broke no
  rule but one, once. A read got 72000 for delta 7478 while the latest was 7646.
- **Cause.** 7478 was the table's floor until a truncation to 7561 that ran during the read. Only a read
  of all history begins at the floor, and a truncation may overtake it. The record did not say what the
  failed query was, so the checker took it for a read of the latest delta, and we infer the rest.
- **Fix.** A failure now records whether it was a read of history. Such a read may get 72000 only if the
  floor could have risen while it ran. The rule for every other read is unchanged.
- **Found on the way.** A point read that guesses an older delta could have its guess refused by such a
  truncation, though its own delta was retained. It now looks again (`KeyLookup`). `OvertakenGuessTest`
  forces the race, and fails without the second look.

## A busy row engine never merged its history, and ran out of descriptors

- **Symptom.** `torture --seconds 1800` at 9f02ede, seed 362770694, alone on eight cores: after 1,030 s and 106
  faults, `row-3` stopped with "Too many open files". The limit was 20,000, and its 320 copies had 20,463 files,
  up to 227 in one. The same commit passed 1,800 s with seed 962348074 on four crowded cores, at 6,654 commits.
- **Cause.** A step of upkeep did one merge, and current runs came first. With every core busy, a copy had a new
  delta and a checkpoint before each step. So every step merged current runs, which adds a file of history,
  and no step merged history. The tests had always let upkeep finish before they counted files.
- **Fix.** Each kind of merge gets a turn in every step (`RunCopy.maintain`). The memory engine had the same
  order between its garbage and its runs, and now does both. Test: `RowEngineTest`, which failed before the fix.
  On 556a2c5 with the fix, the same seed passed 960 s on the same machine, with 8,020 commits. Counted twice a
  minute, the row node never had more than 2,094 files, and showed no trend.
- **Left.** The column engines already merge in the apply once a copy has 24 runs of a kind, but one such node
  had 10,551 files for five tables. Nothing bounds a node's open files as a whole: they grow with its copies.

## A label that was absent from both views committed later

- **Symptom.** Found by reading `BriefWrite` (now `AutocommitWrite`) against the promises, then shown with a third step in
  `torture --case gateway-at-commit`. A labelled `UPSERT` on its own got 40003 while its entry was held in the
  network. Its label was in neither `sys.writes` nor `sys.deltas`, which is how the error tells a client to learn
  that nothing was saved. Then the entry arrived and committed: `REFUSED_IS_NOT_SAVED`.
- **Cause.** Such a statement opened and committed in one entry, so it was never among the open writes. The random
  runs looked for labels only after explicit transactions.
- **Fix.** A statement with a label opens its write before it commits. That is one more entry; its rows still
  travel in the commit. We also weighed an expiry in the entry, which fails when the entry already lies uncommitted
  in the leader's log, and making each read of `sys.writes` a fence in the log, which puts reads in the log.
- **Left.** A labelled `CREATE`, `ALTER` or `DROP` is one entry too, and always was. `docs/guarantees.md` says so.

## A transaction that began after its first change held no table

- **Symptom.** Found by reading. In the extended protocol, `UPSERT ...; BEGIN` before one Sync left an open
  transaction whose table others could write. They were not refused, and its own `COMMIT` was. Nothing was lost.
- **Cause.** The statement had put off taking its lock, and only another change or a scan made up for that.
- **Fix.** `BEGIN` takes it. Test: `SmallWritesTest`, which failed before the fix.

## A candidate stopped when its election ended during a sync

- **Symptom.** `torture --case gateway-at-commit`, seed 544020020, on a crowded machine: `catalog-2` stopped by
  itself a second after the cluster was formed, with "cannot sync" and a `ClosedByInterruptException`.
- **Cause.** A candidate syncs its folder before it asks each member for a vote, on a thread of Ratis's. Ratis
  interrupts those threads when the election is over, a `FileChannel` fails when interrupted, and a failed sync
  stops the node. Any election could do it, the more likely the slower the disk.
- **Fix.** `LocalDisk` syncs a folder through an `AsynchronousFileChannel`, whose `force` blocks as before but
  ignores interrupts. Test: `LocalDiskTest`.

## A memory node ran out of heap, and we do not yet know why

- **Symptom.** `torture --seconds 1800` at 492812f, seed 417959999, at a load average near 300: after about 1,630 s and 21,700 deltas,
  `memory-4` ended with `OutOfMemoryError`. It had a 188 MB heap, had restarted a minute before with flipped bits, and had just
  fenced a copy. There is no heap dump, and the clients' history was not checked.
- **Guess.** It had 24 write threads, 12 for merges and 12 rebuilds at once, whatever its heap. With the machine that crowded, its
  collector may also have fallen behind.
- **So far.** A node now gets at most one write thread for each 24 MB of heap. Nothing shows that this is the cure. The run must be
  repeated with `-XX:+HeapDumpOnOutOfMemoryError`.

## A node that cached no stage refused every query

- **Symptom.** The simulation's `AuditTest`, seed 1: 53200, "this engine node has 0 MB for all its clients".
- **Cause.** The scans' budget was the size of the stage cache, which the simulation may set to nothing.
- **Fix.** Scans get at least 16 MB (`HostSettings`). The seed passes unchanged.

## Eight test clusters at once

With four test JVMs in each of two modules, and a long fault test beside them, 32 cores ran at a load near 300 and `moves`
failed with its readers too far behind (seed 967665901). With two JVMs in each, `moves` and `drain` passed under the same
limits, on new seeds. We take the load for the cause, but have not replayed the failing seeds on an idle machine.
