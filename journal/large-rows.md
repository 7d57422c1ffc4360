# The copies of a large row

A gateway with a heap of 256 MB died twice under rows of 7 MB, both times beside the whole suite on 32 cores. We could not make it die again:
with ZGC, `-XX:ActiveProcessorCount=32` and the earlier remedy taken out, both tests passed on four busy cores. So these were found by reading.

| Copy | Was bounded by | Now |
| --- | --- | --- |
| A lookup's reply, as it arrives and as it is decoded | Nothing until it had been taken: up to 9 MB from each copy asked | A first reply has at most 144 KB, and names the size of the row that did not fit. A larger one is charged to the client, twice over, before it is asked for |
| The same from a hedge, which a 7 MB reply nearly always drew after 8 ms | Nothing | Charged likewise until it has come, and sent only if memory is to spare. The wait before it grows with the size |
| The rows of a list of keys while they are decoded, and those that a write replaces | Nothing | Charged to the client |
| A packer's five copies of a shard | The number of write threads | An eighth of the heap for all packers, in turn. A stream ships before one shard outgrows that |
| A chunk, and a message of it for each holder | A guess that rows pack to a third; then a weight of four for large rows | The stream's own last ratio, times the holders. The weight is gone |

Only the first two have a test that the old code cannot pass (`LargeRowsTest`).

A row of over 144 KB now costs a point read two more round trips, as it goes by the general path.

Packers and messages draw on the writes' quarter of the heap, not on the clients' budget. A COPY's segments hold loans from that while they wait
for a flush, so a packer that waited for a loan could wait for ever.

A wrong guess: that a point read's result was uncounted while its portal was suspended. A test of that passed on the old code; the portal counts it.

The smallest heaps keep G1. With no way to make the gateway die, we could not show that it is needless.
