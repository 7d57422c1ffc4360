# The layouts of the row and memory engines

This is the first layout. [packed-rows.md](packed-rows.md) has the one that replaced it.

## The problem

A benchmark delta gives each copy 156,000 sorted changes into about a million rows, and its updates
touch nearly every page. The aims were 150 ns of CPU for each changed row, and 80 ns for each live
row in a scan of three columns, with an apply whose cost follows the delta and not the table.

## Row: close versions at the merge

Closing a version at the apply means finding it, which reads the whole table's keys. That was ruled
out by reasoning and not built. An apply writes one sorted run and reads nothing. Readers merge the
current runs, and upkeep moves what has ended into runs of history, which a read of the latest
delta never opens. `docs/formats/row-runs.md` has the format.

- A merge of newer runs alone must remember when each key first changed, or the version in the
  oldest run would seem to last too long. It leaves a deletion at that delta, so entries need no
  third number and a lookup has one rule: on a deletion, or on nothing, ask history.
- Runs merge six at a time, and all of them once the newer ones hold as many entries as the oldest.
- Page indexes and filters lie in sections of 64 pages, in one cache for the engine. Only a
  section's first key stays in memory, so history costs almost none.
- Deltas under 128 KiB are runs on the heap, which applies fold together as a binary counter carries.

## Memory: a log of records under a hash index

Free lists would reuse memory without copying, but a scan that outlives later applies could then
not read from memory. So records are appended to chunks of up to 1 MiB, each pointing to the record
that it replaced, and a scan pins its chunks. A chunk is freed by moving its current rows to the
tail. Lookups take no lock; epochs delay the release.

Each delta is also written as a run, with the row engine's code. A checkpoint then only syncs, and
ordered scans, key ranges and forgotten deltas have a home. The price is that the memory engine's
apply includes the row engine's, and that the two share any fault in that code.

## Figures

A throw-away harness, one thread, real files: 780,000 rows like the benchmark's, then ten deltas.
Figures are the thread's CPU time, the kernel's included. The 32-core machine was shared, at a load
average of 15 to 180, and the same code varied by a factor of two. They rank; they do not promise.
Ranges are over the runs with a BIGINT key, made with G1 and with ZGC.

| | Row | Memory |
| --- | --- | --- |
| Apply, first version, ns a changed row | 373 to 604 | 673 to 844 |
| Apply, now | 180 to 368 | 403 to 989 |
| Upkeep, ns a changed row | 144 to 541 | 150 to 170 |
| Scan after the first load, ns a live row | 89 to 130 | 55 to 100 |
| Scan after ten deltas and no upkeep | 133 to 235 | 72 to 112 |
| Scan five deltas back | 109 to 186 | 107 to 201, from disk |
| Lookup of a random key, µs | 12 to 20 | 0.9 to 1.5 |
| One-row apply, µs | 9 to 13 | 10 to 16 |
| Opening 1.3 million rows, ms | 2 to 12 | 450 to 790 |

**Neither engine met the aim for apply, and only the memory engine's latest scans came near theirs.**
With texts that share a 27-byte prefix, in one run at a still higher load, the row engine's scan of
eleven unmerged runs took 460 ns: the merge's eight-byte prefixes all tie.

## What was tried

- **Encoding a row at a time** through `RowCodec` was the largest cost of an apply; the guess had
  been 50 ns a row. `RowEncoder` goes a column at a time, with varints written as one word. With
  fixed-size slots in place of varint headers, that about halved the row engine's apply.
- **Taking cache misses in groups** of 64 rows was there from the start. Also loading each slot's
  next cache line showed no gain through the noise, and was dropped.
- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) showed no clear gain in one run.

The memory engine's apply now has a flat profile: the run and its write 25%, encoding 17%, cache
misses on slots and replaced records 22%, faults on fresh memory 9%. The next steps would be to
write the run at the checkpoint, and to compare keys past the prefix that all runs share.
