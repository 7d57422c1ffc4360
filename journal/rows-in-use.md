# The rows in use of a shard that does not fit

## The problem

A full memory node evicts whole shards. Every lookup in such a shard then went to files that are laid out for restarts, with pages of 16 KiB, weak filters and up to 48 runs. Three billion rows take 130 GB, while those that are asked for are far fewer.

## Options

| Option | Result |
| --- | --- |
| **Keep the rows that lookups have asked for** | Chosen. It follows the reads, whatever a row's age |
| Evict only a shard's oldest run | Not built. It keeps what was written lately, which is not what is read, and the newer runs grow without end |
| Keep pages of the files | Not built. The system does that already, and a page holds 400 rows for the one in use |
| Evict the least used shard | Not built. The shards of a table are used alike |

Rows go to a log in native memory, in two generations, and one that is found in the older moves to the newer. An apply takes out its keys by the hashes that it has anyway. Writing the new row in their place would spare the next read its miss, but would unpack rows in the apply.
A row that was read while an apply ran is not kept, since the apply may have passed its key already.

The rows take at most a quarter of what their shard would. With more, evenly spread reads would fill the room that the eviction freed, and push out the next shard.

## Numbers

One shard of 5.9 million shipments after 20 deltas, in a budget of 150 MB. Nineteen lookups in twenty were of one row in a hundred. Thread CPU, with the files in the system's cache, in the third half-million lookups:

| | Before | After |
| --- | --- | --- |
| A lookup, µs | 39 | 2.5, 2.8 |
| Reads of files for each | 3.2 | 0.16 |
| Memory, MB | 0 | 13 |
| An apply before any lookup, ns a changed row | 243 | 243, 273 |

In the simulation a third of the memory nodes are too small for their copies. With the apply's step left out, six seeds of ten fail. At first none did: a copy of only short runs counted as empty, and so kept nothing.

## Left

Gateways cannot read these rows in shared memory, and ask the node. Ranges and scans of an evicted shard go to its files.
