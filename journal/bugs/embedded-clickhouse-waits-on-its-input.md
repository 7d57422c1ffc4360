# A test's ClickHouse waited on its standard input

**Found by** `EmbeddedClickHouseTest`. In two full runs of the suite, one `INSERT` got no answer in 60 s.

**Cause.** At each `INSERT` that engine makes its standard input non-blocking, tries to read rows there, and puts the old mode back. The tests gave it an open pipe. One thread could restore the blocking mode just before another read.
A flood of inserts does not show it, probably since a thread that finds the mode non-blocking restores that for good. With each `fcntl` delayed by 8 ms under strace, six of six runs had threads stuck in that read.

**Fix.** The tests close their servers' input. Under the same delay, none of six runs stuck. The product was not at fault.
