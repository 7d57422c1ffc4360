# Two misses on real machines that were the clients'

Ten writes at once had left reads seconds behind, and a lost machine had held writes up for a minute. We looked for both in the servers.
The runs below show that much of each was `bench fleet` itself.

## The runs

One set of 16 machines of 8 cores, each with a gateway and four engines, with TLS and default settings: `5a5a255c`, and then c05cd8d.
Three machines of 2 cores held the catalog. Four of 8 cores sent deltas, and four of 4 cores made 20,000 reads a second. There were
296 million rows. Read figures are of one or two of those four readers. No answer was wrong or stale.

| | `5a5a255c`, 400 connections | `5a5a255c`, 1,200 | c05cd8d, 1,200 |
| --- | --- | --- | --- |
| First load, s | 70 | | 71 |
| A delta, applied everywhere, s | 2.7 to 4.3, over ten right after the load | 2.4 to 2.8, over four later ones | 2.8 to 4.0, over seven right after the load |
| Read p99 in a delta, ms, stalls aside | 29 to 39 | 37 to 49 | 56 to 77 |
| The same at rest | 20 to 24 | 22 to 26 | 28 to 34 |
| Ten deltas at once, s | 12 to 15 | 11 to 15 | 13 to 15 |
| Read p50 and p99 meanwhile, ms, by round | 1,493 and 2,419; 199 and 569 | 20 and 180 to 1,020; 20 and 62 | 42 and 884; 28 and 100 |
| Small commits' p99 meanwhile | 98 to 142 ms | 115 to 232 ms | 33 s, at half the offered rate |

Like for like, right after the load, a delta is no faster than c05cd8d's. The servers were 75% idle throughout the ten.

## Too few connections

A read is timed from its scheduled start, and a connection has one read at a time. So 400 connections carry 20,000 reads a second only while
a read takes under 20 ms. Past that the clients' own queue grows for as long as the writes last, and 30 ms in the servers shows as seconds. The manual
even said so. We noticed only when the [pacer](the-wire-between-machines.md) reported queues of 10 ms while readers reported 1,500. The default is now 2,000.
Every earlier figure for reads beside ten writes has this error.

## Readers that held up the writers

[Writes while a machine is silent](silent-machines.md) mended one such fault. After it, with one machine cut off, a write that began 26 s later took 34 s, against 8 to 11. We first blamed a stream stuck in TCP's back-off, whose times
fitted to a second, but every stream dials afresh. Each client closes its window of reads before its next round, and reads sent to the vanished
gateway take 30 s to fail. The write's owner waits for every client, readers included. We infer this from the code and from a gap of 20 s between rounds in the run below.

One client has nobody to wait for. On six machines of 4 cores, with two deltas of 2 million rows at a time:

| | Acknowledged, s |
| --- | --- |
| All well | 2.2 to 3.6 |
| Begun while a machine had been silent for 25 s | 3.2, 3.3 |
| Under way when it fell silent | 3.6, and 11.0 for one that had to be sent again |

Reads through the other gateways took at most 0.42 s as it fell silent, and once 1.6 s after another's return. That is within 15 s of the usual time, but it was not
shown at the peak on 64 machines. The benchmark still has this flaw when it runs on several clients.

## Unexplained

Both builds had stalls of 1 to 4 s, in about one window in ten, and often at one reader and not the next. No machine's own clock showed a pause over 0.3 s
during c05cd8d's run. We did not find whether they are in the tunnels, the clients or a gateway.

## History

After 15 more deltas, `ARCHIVE HISTORY` moved 196 million versions, 6.8 GB, to one MinIO server in 40 s. Latest reads' p99 was 26 ms before, 87 during and 24 after.
Old deltas' was 29, 563 and 43. No answer changed, and `CHECK TABLE` then agreed with the model in four engines.
