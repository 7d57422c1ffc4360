# Why the first load and the first delta were slow

## The first load

50 million rows into a new cluster took 21 s, where the previous release mostly took 15. We suspected sorted input, large stages and the pacing of
checkpoints. It was the [rehearsal](reads-beside-a-write.md): six nodes each spent about 45 CPU-seconds on it, just as the load began.
One run each, on 32 cores:

| | Acknowledged, s | Applied, s |
| --- | --: | --: |
| At once | 15.0 | 25.6 |
| After the rehearsals had ended | 6.6 | 11.8 |
| At once, with rehearsals that pause while a write is open or a node's own threads are busy | 8.3 | 19.9 |

In the last row the gateways resumed at the commit, and took the engines' cores. So a rehearsal now waits as long again as the work lasted.
That change was not timed by itself. It moves the cost into the lull after a load, and does not remove it.

On 64 machines loading had seemed slower too. On 16, the two releases then took the same 70 s on the same machines. 64 were not run again.

## The first delta

Its gateways took 12 to 13 CPU-seconds, and later deltas' 8.5 to 9.5. A log of deoptimizations showed `ShardPiece.add` and its caller thrown away in
both runs that we looked at, when rows with NULLs first outgrew a piece, and in one of them the parser of dates, at its first leap day. All write threads then ran
profiling code at once. Pieces now grow in one place, which every new piece reaches, and the rehearsal has leap days. Neither was timed by itself.

## A later delta's ledger

From async-profiler, in CPU ns a row, over three deltas with no readers. The same code takes 0.4 of that on an idle core, and in every step alike,
so we take the cause to be shared cores rather than caches.

| Step | ns a row |
| --- | --: |
| Loader: its own code, and the kernel's | 65, 80 |
| Reading the socket and cutting segments | 100 |
| Parsing | 347 |
| Keys and dealing to shards | 152 |
| Sorting and packing | 200 |
| Encoding for four holders, and sending | 110 |
| Receiving and staging, on a sealer, for each row that it gets | 100 |

| Tried, in one process beside the old code | Result |
| --- | --- |
| Naming the four commonest formats in the loop over cells, so that they are inlined | Parsing 134 against 165 ns, in means of two and four runs. Taken |
| Gathering strings in one pass, given each column's longest | No gain beyond the noise. Not kept |
| A heap in huge pages | Not separated from the noise |

Staggered flushes, flushes of 24 MB, segments of 512 KiB, reads of 512 KiB, sixteen streams and syncing every 2 MB were each run three times in one cluster.
No gateway's CPU time fell by more than 6%. Their times told nothing, since 21 deltas in a row saturated the disk: closing a stream, which is one catalog entry, then took up to 0.8 s.

## Sparse tables

150 sparse columns cost a gateway 1,700 ns a row, or about 1.5 times the usual for each byte. Two fifths of that is paid for each column of each piece, which has
only three values. One list of (column, row, value) for a piece's sparse columns would remove most of it. It was not built: the whole write costs 2.1 times, so
by our estimate it would still cost 1.8 until the engines change too.
