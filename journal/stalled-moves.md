# A move of history that stood still

## The problem

On 64 machines, `ARCHIVE HISTORY` moved 893 million versions and then nothing for nine minutes. A step of 32 million had gone from 13 s
to 150. Nothing was logged, and no thread was in `Exports` on the nodes that we looked at. The machines were gone, so we read the code for
ways to get that picture, and played each in the simulation (`ArchivingTest`). We cannot say which of them it was.

| Cause | In the simulation, before | Now |
| --- | --- | --- |
| Cold lookups and exports share a pool whose queue had no bound, and a lookup stayed in it after its sender had given up. Each step made old reads dearer, since they visit every later range | 30 s of more lookups than the store could answer held a move of 20 rows up for **19 minutes**, silently, with no thread in `Exports` | A lookup past its timeout is dropped. Under 20 s |
| One poll that took 1.2 s threw an export away, and the next try was no more patient | Nodes that paused for 1.5 s at a time: 55000 | A poll waits as long as the work has taken, up to 20 s |
| One refused shard threw the step away, unlogged. The benchmark's client repeats a statement after 55000, silently | The store away for 40 s: all lost | Finished pieces are kept. A move stands still for as long as it has worked before it gives up |
| A node that answered polls but never finished was awaited for ever | A hung mount: still waiting after an hour | Another copy takes over after a minute, or eight times the longest piece; twice that the next time |

The first fits best. Every 10 s a move now logs its progress, and warns its client of what holds it up.

Read but not reproduced: a node whose catalog state lagged took a new mark in the store for a stranger's, and made another, as would then
the others. It now asks for a fresh state first.

## Cost

We had guessed that steps grow dearer as they go. They do not, but each reads past the whole shard, because versions lie in key order. So
32 steps cost 32 scans of three billion rows, on at most 64 threads however many machines there were.

| Option | Verdict |
| --- | --- |
| Run several steps at once | Uses more machines, but for the same needless scans |
| One step for everything | A crash loses all, and the list of files must fit an entry of 3 MB |
| Steps that grow with the cluster and double, to a billion changes | Chosen. A list that is too long makes the step a quarter as large |
| Have an export stop after each file and say where to go on | Bounds the loss, but a shard is still serial |
| Cut each shard by key, from a sample of its ended versions | Chosen. It costs one scan of keys, and only for steps of over 64 million changes |

By arithmetic, that run is now two steps on 288 threads. In simulated time, eight workers move one shard's 80 pieces over four times as
fast as one. On 16 machines with one MinIO server, 195.7 million versions then moved in 39.8 s, with no answer changed. Latest reads had a p99
of 87 ms meanwhile, against 26 before. **It has not been run on 64.**

## A wrong check

With tiny pieces, four of 80 seeds ended with files that nobody listed. The simulation's last check ended every move each five seconds,
so a policy's rewrite that took longer never finished. It now ends only moves that have stopped adding files, as the sweeper does.

## A client that times out

The fault test's client gives a statement 25 s, and then sends it again. With all bulk work on one core, an `ARCHIVE HISTORY` of 64 small files was still not done after 120 s, and its log showed why:
it had got to 11, 11, 15 and 6 pieces in turn. Each try began anew beside the last. The gateway noticed the lost connection at its next warning, and that cancel ended the epoch, and so the newer try too.
A move that took longer than the timeout could never end.

| Option | Verdict |
| --- | --- |
| Carry on after a lost connection | The tries still compete, and `statement_timeout` has the same cliff |
| Keep finished pieces for the next try | Their names have the move's id and attempt, and the cuts differ from node to node, so all that would have to be kept too |
| One move for each table and gateway, which statements wait for | Chosen. With nobody waiting it begins no further piece, so a cancel still ends the load, and after a minute it is given up |
