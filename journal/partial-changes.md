# Changes that name only some columns

**Problem.** Add a column that the feed lacks, and the usual load became 40 times slower: `load` fell back to one
connection, and the gateway looked each batch up, in the stream's order, as whole rows through the path of point reads.
In a shared write it was refused, since another stream might hold the same key.

## Options

None but the last was built. The packer, the stage and the merge were all being rewritten for speed, so a design that
reached into them would have been written twice.

| Design | For | Against |
| --- | --- | --- |
| Stage the named columns; each copy resolves them as it applies | No more bytes on the wire | Four lookups a row. The merge, the lookup through the stage, the redo log and catch-up must all learn of patches. NOT NULL and the size of a row cannot be checked before the commit |
| Stage the named columns apart; at the commit one node a shard resolves them and stages whole rows | One sorted pass over each shard, which suits every engine | Everything is shipped and staged twice, after the last row has arrived. A second kind of stage |
| **Fill as rows arrive; settle repeated keys at the commit** | The stage holds whole rows only, so nothing after it changes. Filling overlaps parsing | Keys reach a copy a thousand at a time, which costs a copy on disk more for each than one sorted pass would |

## How it works

A write holds its table, so the committed rows stand still. Filling from them is right for every key that the write has
not changed before. It is also right for a key that only ever comes with the same columns, which is the usual feed.

So the stream notes in the catalog which columns it left out (`Patch`). At the commit a node reads only the keys of a
shard's stage, sorts their hashes, and folds just the keys that came in two ways (`RepeatedKeys`). Those rows are staged in
a last stream, where "the later change wins" does the rest. They add nothing to `row_count`.

- **A delete and then an upsert in one chunk.** The packer keeps a key's last change, so the delete was lost and the row
  kept values that it should not have. Marking such rows needs a change to the packer; remembering deleted keys in the
  gateway has no bound. Each delete is instead staged once more, ahead of its statement's rows. If the statement's last
  change to the key is an upsert, every delete came before it, so the place is as good as the true one.
- **An unshared write** needs no catalog entry for a stream: its own streams take negative ids.
- **NOT NULL.** A row that is absent from the table may come whole from an earlier stream that is still running. So in a shared
  write the NULL is staged, and refused at the commit if nothing has replaced it.
- **A late seal.** A stage grew after it was sealed, which gave bugs until [the fold came before the one seal](final-rows.md).
- **Up to 4,096 rows** still take plain lookups, so that a small statement stays one catalog entry.

## Figures

The main job's table of 50 million rows on a local cluster of 32 cores, with no readers. Deltas of 10 million rows in eight files, by
`isochron load`; seconds until every engine has applied. A column with a default is added before the partial ones. The totals were right after
each run. Other work shared the machine at times, and whole rows varied from 1.7 to 5.8 s.

| Step | All four engines | `row,column` | `column,analytic` |
| --- | --- | --- | --- |
| Whole rows | 1.7 to 2.2 | 1.4 to 1.7 | 1.2 to 1.6 |
| Batches of 8 MB, whole rows looked up | 4.8, 3.8, 3.7 | | 17.9, 17.0, 18.1 |
| Keys sorted; batches grow from 4 to 64 MB while the copies are busy; column-wise copies read only the omitted columns | 5.2, 3.2, 3.4 | 9.4, 4.2, 4.9 | 5.7, 5.5, 4.8 |
| Each segment put in order of shard as it comes | 5.1, 3.7, 3.4, 3.5 | | |

The three changes of the third line were not measured apart. The last line was meant to spare cache misses, and shows no gain.

So with the default engines a partial load takes 1.7 times a whole one, and 2.4 times for the first after a start, whose code is cold.
**Without the memory engine it takes 3 to 4 times, which misses the aim of twice.** Filling cost the gateways about 10 CPU-seconds a delta, and
the copies 24 (row) or 26 (column). A profile of a column node has its time in reading and searching each chunk once for every batch,
whatever the number of keys. We had guessed that larger batches would hide that. The second design above reads each chunk once, and is the way to go on.

## Sharing the fills between engines

The 24 CPU-seconds of a row copy all fell on the ten write threads of its two nodes, while the column nodes waited. One later run, on `row,column`, where whole rows took 1.3 and 1.5 s:

| Fills go to | Seconds | |
| --- | --- | --- |
| The row copy | 4.4 | |
| The copy with the fewest running | 2.8, and 4.0 as the first partial load after a start | Kept, where there is no memory copy |
| The row copy, on the threads of scans | 3.0 | They would hold up reports |
| The row copy, in batches of at least 32 MB | 4.2 | |
| The copy with the fewest running, in such batches, under a profiler | 3.4 | |

So it now takes about twice as long as whole rows, in one warm sample. `column,analytic` was not measured again.

## Known weaknesses

- A page of settled rows is at most 16 MB, and each page reads the shard's stage again. That is linear up to about ten million
  keys that come in two ways, and grows with the square beyond.
- The omitted values come from one copy. A wrong value there is written to all, as it is by an `UPDATE`.
