# Simulating blocking code

## The problem

A seeded simulation needs every interleaving to come from the seed. The usual way is to write the
protocol as event handlers on one thread, which turns "fetch, throttle, apply, retry" into a state
machine that nobody enjoys reading.

## What we chose

Protocol code blocks, on virtual threads, and gets threads and time from `Scheduler`. The JDK can run
virtual threads on any executor, through a constructor that it keeps for its own tests. `SimProcess`
passes one that puts each continuation in the world's seeded queue. Killing a node is never running
its continuations again; pausing it is holding them back. The code under test is the code that ships.

It replayed exactly at the first try: `aSeedReplaysExactly` compares a fingerprint of every event's
time and order.

## What it costs

- It needs `--add-opens java.base/java.lang`, in tests only, and a later JDK may move the constructor.
- Threads switch only where they block, and at any disk operation by a crash. Races inside a stretch
  of non-blocking code are left to the engine contract's threaded tests and to the torture test.
- Raft itself is replaced by `IdealLog`, since Ratis runs threads of its own. The start gate is tested
  with real members instead.
- A run of 20 simulated seconds of faults, then healing, takes about 1.5 s of one core. We guessed
  0.3 s. The profile is flat: the event queue, and encoding reports of 64 shards four times a second.

## Planted bugs

Each of these is caught within the first few seeds: stage files never synced; a gateway that trusts the state
it knows; copies that skip a delta; copies that answer without checking the change they need; a writer
that takes a table changed since it read it. `freshness.md` has five more.

Two fences were also taken out of the source itself, one at a time, and seeds 1 to 40 were run.

| Missing fence | First failing seed, at first | Now |
| --- | --- | --- |
| Marking a gateway down or restarting it frees its writes' tables, but leaves the writes open | 7, and 11 of 40, as writes that never end | 1 |
| The same, only for marking it down | 30 alone, as a lost update | 1 |
| Neither the gateway nor the catalog refuses a commit while a joined stream is open | Not caught | 1, as a wrong scan |

The workload was too polite. A stream was open at a commit only if its gateway had just died, and a
live gateway was hardly ever marked down with a write open. Now one joined stream in six runs on while
its writer commits, and one write in fifty has its gateway marked down just before its commit.

## The long run

20,096 seeds from 1,000,000 found the half-written fence twice at f1c6af6, and all passed at 9f02ede.
[real-machines.md](real-machines.md#the-seeded-simulation) has every batch. The simulation did not find the
row engine's [pile of history files](bugs-found.md): its runs last 20 s, and its disk has no limit on open files.
