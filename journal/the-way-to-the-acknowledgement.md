# From the launcher to the acknowledgement

The aim was to halve this time for ten million rows. **It was missed.**

## A timeline

`ISOCHRON_TIMELINE=1` at commit 2725e505, on 32 cores in a slow hour, under the readers. A typical warm delta:

| Phase | Ends at, ms | Takes | Its floor, and why |
| --- | --: | --: | --- |
| Launcher and JVM | 155 | 155 | About 60: a JVM that prints its help |
| Login | 240 | 85 | About 20: 4,096 rounds of HMAC in first-tier code |
| Open the write | 260 | 20 | One entry |
| Read the files' heads | 305 | 45 | About 10, side by side |
| Begin the COPYs | 340 | 35 | One entry |
| Read and send | 1,340 | 1,000 | 360: two copies on a disk that synced 2 GB/s |
| The last chunks | 1,460 | 120 | |
| Seal and commit | 1,500 | 40 | A sync and an entry |
| Exit | 1,550 | 50 | |

We expected a serial stage or a bubble in the long phase, and found neither: four, six or eight streams, and pieces from 17 to 130 MB, all came within about a tenth. The gateways and holders need about 13 CPU-seconds,
the last delta's upkeep and the compilers take six more, and the 20 bulk cores are full. Only less work shortens it.

## Less work

One thread, CPU ns a row, with old and new taking turns in one JVM on a busy machine. Equal code differed by up to a fifth. The chunks are the same byte for byte.

| Change, by itself | Step | Before | After |
| --- | --- | --: | --: |
| Convert fields where they lie, with a branch for NULL. They were listed first and spread out after | Parse | 243 | 168 |
| One pass finds that a block is plain ASCII, and saves three. The other steps were a fifth quicker in this run too | Parse | 233 | 141 |
| A dealt batch is three long arrays and not 64 pieces, with small numbers as ints | Deal | 89 | 72 |
| | Sort and pack | 117 | 121 |
| | Bytes a row while waiting | 148 | 105 |
| Segments of 256 KB, to fit the cache. Not taken | Deal and pack | 170 | 254 |

The first row undoes a choice in [parsing-and-sharding.md](parsing-and-sharding.md): avoiding the branch cost more than mispredicting it.

That held only for the shape we had timed. With 150 columns, nine in ten NULL, these changes took a row from 2,870 ns to 4,600: the parser visited every NULL, and the packer followed
several pointers for each handful of values. So a column whose last block was a third NULL is listed as before, and a batch keeps its bitmaps and offsets by shard. All steps together, as they stand:

| Shape | Parse | Deal | Sort and pack | All |
| --- | --- | --- | --- | --- |
| The main job | 242 to 180 | 110 to 88 | 149 to 150 | 530 to 449 |
| 150 sparse columns | 1,028 to 1,023 | 754 to 560 | 797 to 1,059 | 2,669 to 2,731 |

Streams now share their spare buffers, a COPY's reader wakes for 512 KB and not for each read, and a message's header leaves with its body. These were not timed alone.

On the whole cluster, the median acknowledgement of five deltas went from 4.3, 3.7 and 2.9 s to 3.9, 2.5 and 1.9 in three alternating pairs. That host was starved and recovering, which favours the later run of each pair,
so it shows no more than the direction.

## The start

| Change | Gain |
| --- | --- |
| Security providers, the crypto policy and the jars load side by side; only two system calls are linked; the cache knows the folder's lock; three requests go in one round trip | The quickest of 11 small loads from 338 to 282 ms. The medians were equal, on a busy machine |
| The files' heads are read side by side | That phase from 25 ms to 17, in different runs |
| No replay of the cache's profiles, which only the optimizing compiler uses | 4 ms of 62, near the noise |
| Both compilers, for the SHA instructions | Logged in 24 to 38 ms later |
| Huge pages | 25 to 45 ms later |
| No relocation of the cache | Nothing |

What is left of the start is the JVM and SCRAM. `--watch` has neither.
