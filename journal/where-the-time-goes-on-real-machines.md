# Where the time goes on real machines

The main job has so far been timed on one machine that stands for four. Its parts share a disk and a page cache, and their links have no delay.
These questions need machines that share nothing.

1. **Do the figures of the simulated machines hold on four real ones?** There a delta of 10 million rows takes 4.5 s, and the reads' p99 is about 5 ms.
   Four servers of six cores and a client of eight answer it. The links' and disks' bare rates, and a bare round trip, are measured in the same run.
2. **Does a delta's cost stay flat at three billion rows,** once merges run and the page cache is too small? This needs the smallest cluster that holds them.
3. **What does a machine's loss of power in mid-delta cost at that size?**

For each run: how long a delta took, beside the least that the hardware could need; when half, 90% and all of the machines had finished each phase;
what the machines did until then; and why the last were last.
