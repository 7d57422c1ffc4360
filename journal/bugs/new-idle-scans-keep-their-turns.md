# Scans that nobody read stalled all others for 30 s

**Found by** the model tester of the operator's tools, in two ways.

**How it showed.** On nodes of 500 MB, a table of 7 MB rows was given another engine. A sum over an unrelated table of 1,000 rows then took 32 s. At default sizes, so it did
after a gateway was killed during four large `GROUP BY` reports.

**Cause.** A scan with no memory to rest in, and no key to resume after, kept its turns because "its client is about to ask". A rebuild opens its scans and then waits for its lane, and
a dead gateway never asks. Only the sweep of scans idle for 30 s freed the turns. A page of one long row never named a finished key.

**Fix.** Such a page looks at the next batch, and so names its key. While scans wait in line, any that has or awaits a turn is closed once its client has been quiet for 2 s; a live one asks
every 0.3 s. A scan of many files is no longer closed after each page while nobody waits, since opening it again reads a row of each.

**Not taken.** Refusing a scan that waits long for a turn. On a busy node it would lose its place in line each time.

**Test.** `LongRowScansTest`, in the simulation, seen to fail first with a wait of 35 s.

**Rerun.** Both finds exit 0. During the move the slowest read took 1.6 s, and 7.7 s on four cores shared with a build. After the kill, in the find's lighter form, it took 2 s at most.

**Cost.** On a node with a line, a gateway that is paused for 2 s has its unordered scans begun again.

The time for which a reply was on the wire counted as silence too, which is [a bug of its own](new-slow-link-restarts-scans.md).
