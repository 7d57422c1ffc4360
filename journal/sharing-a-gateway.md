# Sharing a gateway between users

One user's four bad joins stopped another user's report, and the user could undo any `statement_timeout` that was set for them.

## What starved

Six bulk cores of eight, one node of each engine, four million rows. The other user runs a ranking, and pgbench reads 300 keys a second.
Other work kept the machine's load between 80 and 210 on 32 cores, so only ratios to the neighbouring idle runs mean anything.

The first guess was the threads. But with the default 3 GB heap, which has eight turns, the ranking took 0.9 to 3.1 s beside four joins and 1.4 to 4.9 s without: all noise.
With `memory_mb: 1536` the joins take every turn, and the ranking never began. So the line was the cause.

| Four of these | Before: idle, beside them | After: idle, beside them | Median read after: idle, beside them |
| --- | --- | --- | --- |
| A join on five values | 0.8 to 1.0 s, over 20 s | 0.9 to 1.7 s, 1.9 s (just started; 0.4 to 0.5 s in the idle run after) | 2.41 (cold), 0.79 ms |
| A cross join of tables | 0.4 to 0.5 s, over 20 s | 0.4 to 0.5 s, 0.9 to 1.0 s | 0.59, 0.75 ms |
| A cross join of series | 0.3 to 0.4 s, over 20 s | 0.5 s, 0.7 to 1.4 s | 0.45, 0.51 ms |
| A join on 100 values | 0.3 to 0.4 s, over 20 s | 0.4 to 0.5 s, 1.1 to 1.2 s | 0.45, 0.39 ms |

A report of four rankings, 1.4 to 1.7 s when idle, took 4.1 to 4.2 s beside the first kind and 2.9 to 3.2 s beside the second. That is at most 2.9 times, with little to spare:
the collector and the engine nodes do not tell users apart. The first row's short report may have taken four times as long.
The reads' median held both before and after. Their p99 rose from 3 to 5 ms to 5 to 17 ms, before as after.
The turns and the threads were changed together, and were not measured apart.

## Turns and threads

| Option | Verdict |
| --- | --- |
| Only order the line by user | A bad join never ends, so no turn comes free |
| Keep a turn back | Costs the usual cluster, which has one user, and a small gateway has only one |
| Let a user who has none exceed the count | Chosen. Turns were already soft, since an idle report keeps its memory |
| Run the newcomer's task on the stack of a long one | If the newcomer's is the bad one, the good one is stuck beneath it |
| Park a task until its user is under their share | Nothing bounds the wait of whatever needs that task |
| Spare threads, and rests in proportion | Chosen. Every task keeps moving, and one user alone never rests |

## Limits

- **Time.** A timer for each statement would put a lock and a queue into every point read. Instead one timer visits the sessions every 50 ms, and counts from when it first saw a statement.
  A statement does nothing, and a new limit reaches one that is running. Short fetches would slip between visits, so a cursor adds up its own time.
- **Counts.** Keeping them in the catalog would cost an entry for each login, and need clearing after a crash. A gateway counts the newcomer and then asks the others, and only if the user has the limit.
  A silent gateway counts as empty: refusing would turn its failure into an outage for every limited user.
- **A report's place belongs to its statement,** not to a query. A statement can run several at once, and would wait for itself. The place lasts while the statement does, so nothing has to give it back.
- **Storage.** The limits lie among a user's settings, under names that no setting can have. A new component would have changed the bytes of every user in catalogs that are already at format 5.

## A place that its statement does not use

At first a place lasted as long as its statement. With `reports = 1` that gave two waits without end: a report waited for an advisory lock whose holder then ran a report,
and a client left one `COPY` unread while it ran a second report. Now a claim (`ReportClaim`) lapses after 0.2 s in either wait, as a turn does, and the statement queues again before it goes on.
One that waits for a lock also gives up its turn. Otherwise it would queue for a place while the place's new owner queued for its turn.

Bursts of logins needed no change: 40 at once over two gateways on one host filled a limit of 10 exactly, three times in three.
