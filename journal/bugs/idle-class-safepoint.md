# A safepoint stopped the watch over idle threads

`IdleClass` takes starved threads out of the idle class, but is a Java thread. A safepoint that began first stopped it, with the whole process,
until every starved thread had had a core. A gateway that is silent for 5 s loses its writes.

The longest stall of a thread that wakes every millisecond, on two cores with four bulk threads and a collection every 0.2 s. Each figure is one run.

| Busy programs a core | No idle class | The watch alone | With `StallGuard` |
| --: | --: | --: | --: |
| 2 | | 1.1 s | |
| 4 | 0.06 s | 4.3 and 6.1 s | 0.6 and 0.7 s |
| 8 | | 9.1 s | 0.8 s |

A quicker watch would only narrow the window, and no Java code runs in a safepoint. So the guard is a shell that the watch writes to at each tick.

Separately, only root could put a placed thread in the class: the call left out `SCHED_RESET_ON_FORK`, which no other user may clear.
