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

**What is left.** The loop still prints a result's first row whole. Hundreds of columns of 131,000 digits take it seconds.
