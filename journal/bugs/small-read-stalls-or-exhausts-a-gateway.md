# A small read could stall an event loop, or exhaust its gateway's heap

**Found by** reading which expressions count as light, and then trying the costliest.

**How it showed.** `SELECT count(s::numeric::text) FROM t WHERE a = 1`, over 1,000 rows of `'1e131000'`, held an event loop for 13 s, and `statement_timeout` could not end it.
One row of 400 columns of `char(10000000)` grew a buffer to 2 GB and gave an internal error; with a smaller heap that ends the node.

**Cause.** A plan was judged light by its calls, but casts and long constants cost what their values make them cost. The loop held a whole result, in nobody's account, and wrote all of it into one buffer.
Padding is added only there, so no count of memory had seen it.

**Fix.** Judge by what happens, since a longer list of forbidden expressions would miss the next one.

- Expressions already count their steps and bytes. On the loop, the first millisecond or megabyte sends the query down the general path (`noteLongWork`), as does a result of over a megabyte.
- Any result at hand is written on the loop only up to a megabyte. The rest goes out from another thread, as the client takes it.
- One printed row may take an eighth of the heap, and beyond that gets 53200 (`ByteSink.forPrinting`).

**Test.** `LoopQueriesTest`. The first query now ends at its timeout.

**The first row.** The loop still printed that whole, and hundreds of columns of 131,000 digits took it seconds. Looking at the clock between values would cost every read, and one such value is already too slow.
So a format says whether it can be slow (`NUMERIC`, a long `CHAR`, arrays of those), and what a value would cost. A connection works the first out once for each statement, so other results pay one test of a flag. A costly block goes to another thread (`PortalTest`).
Grouping by such values counted no steps either, and took 0.27 s for each. A light query that reads a `NUMERIC` now leaves the loop if a row has over 4 KB.
