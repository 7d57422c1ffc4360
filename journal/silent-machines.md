# Writes while a machine is silent

On 64 machines, writes of 10 million rows took 61 and 65 s in the two rounds in which a machine was lost, and 32 s in the rounds beside
them. That run's logs do not say why. So we read every wait between a write's first row and its acknowledgement, and timed the doubtful
ones in the simulation (`SilentNodesTest`). [A later run](clients-that-timed-themselves.md) tried it on real machines.

| Wait | For a silent node | Now |
| --- | --- | --- |
| The benchmark's clients, which poll `sys.writes` and a board through one gateway each | **45 s**, and all clients of a write wait for the slowest | 3 s, doubled for each further gateway |
| Their `COMMIT` | 45 s | Until the write has ended |
| A sealer that has to fetch chunks, 32 shards behind each other | **9.7 s** with two silent holders. Its list of peers was made before it queued, and a peer that had just timed out got three times as long | 3.7 to 4.1 s. The peer is chosen for each fetch |
| Fetches of a stage that only absent nodes have | 6 s each, again and again, in the eight turns that seals need too | Eight turns of their own |
| Staging and sealing, where two other holders have the rows | Under 0.1 s | The same |
| Chunks on their way to it | Out of the window after 0.3 s, and failed after 4.5 s | The same |
| A gateway with a stream of the write | 6.5 s until the write is rolled back, and then all of it again | The same |

The first row is the likely cause of the 65 s: 45 s of silence and a second try. It is a fault of the client, which did not do what
[the manual](../docs/clients.md#when-a-gateway-vanishes) asks. On one machine, with two clients of `bench fleet day` and a gateway
paused during a write of 50,000 rows, the old clients had it acknowledged after 46.2 s and the new ones after 8.2 s. The second and fourth rows are from reading.

The last row remains. A write whose streams go through every gateway loses its work so far with any machine, so one that usually takes
30 s can take twice that. To do better, the catalog would have to forget one stream and let its client send it again, and every stage
would have to tell a stream's chunks from the rest in its manifest. That was not tried.

## Starting over sooner

The main job on four loopback "machines" (a million rows, deltas of 200,000, all on four crowded cores, so only the differences mean much), with the leader's machine frozen in mid-write. A delta usually took 3 to 4 s.

| `load` gives a silent gateway up | The delta was acknowledged after | Loads of seven that started over needlessly |
| --- | --: | --: |
| Only once the catalog has, or after 10 s | 22 s | 0 |
| After 0.7 s, if another gateway answers; it then cancels its old write | 5.6 s, where others took 3 to 5.5 | **4** |
| The same, or after twelve times the slowest answer so far, up to 10 s | 20 s, on a host five times overloaded | 0 |

The probe is answered by the loops that also do TLS and COPY, so on a starved machine a healthy gateway can ignore it for a second. Hence the third rule, which is the one in use, though only up to the 5 s after which the catalog gives up anyway.
Only a load's first try is impatient, so a mistake costs one restart, of a load that had run for at most twice the wait. A thread of its own for the probe would give a cleaner signal, but logins would have to change loops half-way.

The second try met one more wait: the holder that takes a silent sealer's place gave that one a second's start. The gateway now names the nodes that have left its chunks unanswered for a second, and they get none.
The work so far is still lost, so a machine that fails late in a long write costs that write's time again.

With the rule in use, on ten local nodes and a host six times overloaded, a load of a million rows took 1.5 s. With the leader, a gateway and half of the engine nodes frozen 0.9 s into it, three loads took 5.5, 5.4 and 8.1 s, and the load after
the last 1.9 s. The third did not start over, and where it waited was not traced. The goal of at most 2 s more has not been shown, and nothing was timed on an idle machine.
