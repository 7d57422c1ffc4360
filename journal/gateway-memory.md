# One bound on what a gateway's clients hold

Each kind of thing had a limit of its own: 32 MB of a write's changes, an eighth of the heap for a query, 10,000
prepared statements of up to 64 MB each. None knew of the others, and a gateway takes 5,000 connections. Reading the
code showed two more: a scan reads about a megabyte ahead on each of 64 shards and keeps that while its client is slow,
and one statement within the documented 64 MB takes several times that while it is planned.

## The design

`ClientMemory` (now `MemoryBudget`) is one counter for the server, an account for each connection, and a hold for each thing. Closing the
account ends all its holds, so a hold that an error path forgets lasts no longer than its connection.

| Option | Why not, or why |
| --- | --- |
| Divide the heap by the connections | 3 GB over 5,000 leaves no room for one load |
| Watch the heap and refuse when it is full | With ZGC, what is used says little about what is live, and the refusal would hit whoever came next |
| Make everyone wait | A suspended portal or an idle COPY holds its memory for as long as its client likes, so the waiters could wait for ever |
| Wait only for what is sure to come back, and refuse the rest | Chosen |

Only the last was built. Small accounts may use a reserve, and short unnamed statements are not counted, so that
`COMMIT` and `ROLLBACK`, which free memory, are never refused for want of it.

## A wrong guess

At first a COPY's segments counted on the same counter as everything else, with a higher ceiling. Sixteen streams into
a gateway of 256 MB then failed (`copiesThatRunAtOnceAreHeldUpAndAllSucceed`). By our reckoning the first streams' segments and spare
buffers filled the counter, and a later stream was refused its 3 MB. Segments are now loans, counted apart, and spare
buffers are kept only where as much again is free.

## What is an estimate

`Footprint` lexes a long text before anything is built from it. Its weights were not measured object by object.
`LimitsTest` runs statements near the largest that they admit on a heap of 256 MB, which shows that they are not far too low.
