# Reads that only never go back

## The problem

On separate machines a read of the latest delta takes a probe: two messages beside a member, and four elsewhere ([one message for a probe](one-message-a-probe.md)).
The main job asks less: that a client never sees an older delta than it has seen.

## Options

Messages to and from the catalog for a read that shares its probe with no other. They are counted, not timed.

| | Messages | Rests on a clock | Delays commits |
| --- | --: | --- | --- |
| Prove the latest, the default | 2 to 4 | No | No |
| A lease for each table | 0 | Yes: a frozen machine breaks it | By a round to the gateways, or a whole lease |
| **Read at the gateway's state, above the connection's floor** | **0** | No | No |

[Leases](read-leases.md) came later. They keep the stronger promise, but only while clocks behave.

## The choice

A connection stays on one gateway, whose state never goes back. So the floor (`ReadFloor`) matters only where a connection gets ahead of that state. That happens in two ways, both on purpose:
a small commit is acknowledged before the feed brings it, and a lookup takes the latest delta's number from a proof without waiting for commits to other tables.
While the state is below the floor, a read proves the latest. Waiting for the feed would save that probe, but add a second kind of wait to the event loop's path.

- **Logins.** A login already probes, but goes on without a proof when there is no majority. Such a connection's first read probes. Probing again at each login, or at each first read, would have been simpler, and cost short connections a message pair.
- **A gateway that is cut off** would serve old rows, under revoked rights, for ever. After 10 s without an answer to its polls it proves each read again. That clock decides only whether a read is refused.
- **Named deltas** keep their proof, since only the latest state shows that a delta does not exist, or where a tag points.
- **A lost `min_delta`** is refused. The gateway's delta is higher, but the client's write is not in it.

The first version still probed for every query that was no lookup by key: the check that a delta exists ran for the statement's own delta too. A test with the catalog cut off found it.

## Tests

The fault test's random faults have a monotonic reader, and the rule `NEVER_GOES_BACK`. In its first run, 49 of 2,654 such reads were behind the latest delta.
That reader does not write. `ReadModeTest` and the simulation's `MonotonicReadsTest` cover a connection's own writes, and `ReadFloorModelTest` every order of a few steps, with planted bugs.
