# A load past a slow or lost gateway

## The problem

A part was sent again only after an error, so one slow link held the whole load. A silent gateway's connections were cut on a guess, which was wrong in 32 of 105 overloaded loads, and which lost the write during `COMMIT`.
The write moved only if a sender on its gateway failed.

## Options

| Option | Verdict |
| --- | --- |
| Cut sooner, or at a low rate | Each false alarm costs the parts on their way, and a gateway for the rest of the load |
| Repeat the oldest part whenever a sender is idle | Every healthy load would repeat its last parts |
| Repeat a part that takes far longer than those of other gateways | Kept, for a gateway that answers but gets no rows through. Alone it is late, and blind in a load of one piece |
| Repeat the parts of a gateway that alone answers probes late | Kept (`Pulse`, `Parts`). Nothing is cut until a try has won, so a false alarm costs only the repeat |

The owner has a watch of its own, and may move during `COMMIT`: the takeover and the commit race in one log. If the commit won, its label gives the delta.

## What else a slow link held up

With only the repeats, the commit took 1.9 to 2.0 s in place of 0.2. The slow machine's holders were among the likely sealers, and answered just often enough not to count as silent, so the others waited out their head start.
Its messages also fill the gateway's one window, and a losing try went on sending. Now the echoes that pace the rows also show a machine that alone lags (`Route`). It is passed over at the seal, and gets one message a node outside the window.
A try that is overtaken sends no more. These three were measured only together.

## What it gives

Three million rows, 285 MB, into four network namespaces with a gateway and two engine nodes each. The machine had up to ten times as many runnable threads as cores, so only large differences mean anything. Seconds until acknowledged:

| | Before | Repeats alone | All |
| --- | --- | --- | --- |
| Healthy | 1.6 to 6.9 | 3.4 to 3.7 | 2.8 to 6.1 |
| One machine sends 4 Mbit/s | 37, starting over | 8.4, 7.0 | 3.9, 5.5, 5.2, 4.5 |
| It receives 4 Mbit/s | Over 100 | 6.2 | 4.1, 4.3, 2.6, 5.3 |
| The owner's machine, which leads the catalog, freezes among the rows | 3.6, 4.9 | | 5.5, 5.4, 5.0, and 7.1 in a run whose login took 3 s |

The main job's 12.2 s for the last row did not show at this size, so the gain there is not measured. In the fault test a load whose owner froze at its commit ended 1.2 s after that. Eight healthy loads whose notes were kept repeated nothing.

## A loss while the write opens

The load started over, though nothing had been sent. It could not cancel a write whose id it had never heard, so if that was already shared, a second try was refused until the catalog gave that gateway up, after 5 s or more.

| Option | Verdict |
| --- | --- |
| Cancel whichever write has the label | It may be another run's, whose open had made ours fail |
| Ask for the id before the write is shared | One more query in every load |
| **Share the write only after the open's answer** | Chosen. It costs one round trip. After that answer the label's write is ours, and is cancelled. Before it, ours is unshared if it exists, so waiting for its tables has the catalog [roll it back](healing-by-need.md#one-view-of-health) after 0.7 s of silence |

It is not shown to be quicker. In the fault test, on crowded cores, a load whose gateway froze at the open took 3.1 and 3.4 s, and one that started over took 2.1. Frozen at the sharing it took 1.9 and 1.4 s; starting over was not timed there.

## What is left

A load starts over if the owner's gateway answers clients, is cut off from the cluster, and has no part that shows it.
