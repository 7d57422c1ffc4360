# Bugs found on separate machines

[real-machines.md](real-machines.md) has the runs.

## A wrong clock cut a node off from cold history

With every machine's clock an hour off, 41 reads failed with 58030, and the checker reported
`ERRORS_ARE_DOCUMENTED`. S3 refuses a request that was signed more than 15 minutes from its own time.
We promise that a clock step costs only time, so the checker was right. `S3Store` now takes the
server's time from that refusal and sends the request again. The simulation steps clocks, but its cold
store is a folder, and the fault test on one machine cannot step a clock. Test: `ColdStoreTest`.

## A half-written fence stayed for ever

Seeds 1007194 and 1013038 at f1c6af6, and 1101007 and 1101995 at e1833db, ended with a file
`fenced/TABLE-SHARD.new` on an engine node. The mark was written under that name and then renamed. A
write that was cut short left a file that nothing removed, and a copy that was not marked. Only the
mark's name is ever read, so it is now created under that name. The fix changes the count of disk
operations and so each seed's schedule: a pass of those seeds shows little, but no such file can now exist.

## Not fixed: a commit waits behind checkpoints on a very slow disk

With every disk capped at 12 operations a second, one sync takes about 0.8 s. The catalog kept its
leader and no answer was wrong, but the fault test's clients, which wait a few seconds, committed almost
nothing. A patient `CREATE TABLE` took 41 s, and a one-row write was still waiting when the cap was
lifted 28 s later. Commits resumed within 5 s of that. Our guess, not measured, is that the checkpoints of
hundreds of copies share the disk's queue with the syncs that a commit needs; nothing puts those first.
In a later run, 40 s at that cap saw 11 deltas, where about 700 were usual.

## A full disk left files behind, and blamed the peers

A node that had no room for a fetched chunk began a new stage file at each retry, and kept the torn ones until
the write was released. It also fetched the chunk from every other peer, and then logged "no peer has the rest
of write". A log that fails in its first append is now deleted, and the fetch ends with 53100.
Test: `StageServerTest`.

## A test needed three cores

On two cores the JDK's common pool has one thread. `DriverTest` blocked it with a client while its fake backend
waited for it, and timed out. The client now has its own thread. The product was not at fault.
