# Rolling upgrades: one written format for each process

## The problem

An upgrade stopped every node. The handshake demanded equal formats, codecs heeded `@Since` only when they read, the catalog's `formatVersion` was
overwritten at each start, and every node replayed each entry with its own release's rules. A changed refusal would have dropped a delta on some nodes only.

## Options

| Option | For | Against |
| --- | --- | --- |
| Tagged fields, which an old node skips | No version to pass around | An old member that replays an entry drops the field silently, and its state differs. Formats 1 and 2 have no tags |
| A format agreed for each connection | Usual | A request is encoded before its connection exists, and is forwarded verbatim by a member. Files need the cluster's version anyway |
| The version as a constructor argument | No static state | It would pass through every engine's interface to reach each `BlockWriter` |
| **One rising number in the process, and a format on every file and message** | One byte a message, and no change to engines | Static state. A process that speaks to two clusters must say so |

Only the last was built. Three details decide whether it is right.

- **A message raises the version too.** A host can get a chunk with a new component before the feed tells it of the upgrade, and must be able to store it. That is safe because
  nothing is written in a format before the catalog has committed it. It was wrong for a standby, whose gateway took on its primary's version, so calls to another cluster opt out.
- **A file keeps the format of its header.** Asking for the version at each block would mix formats in a log that is open across the upgrade. Such a log moves to a new file.
- **A value that the older format cannot hold is refused,** not left out. So a new statement is gated with no code of its own.

The rules' version is the greater of the entry's and the state's, since an entry can be stamped just before the upgrade is applied. Logging results instead of requests, as KRaft does, would
free us from keeping old rules, but is a rewrite of the catalog. Placement is still a rule, and a change to it must ask the version.

## The test

A second build that changed one record would test one record. The test's build gives **every** record another first byte, so any place that writes one format and reads another fails. It also has
a new component and a new rule. Nodes are killed, not stopped, so each build recovers the other's logs.

A first version wrote 60,000 rows a round and read every delta back whole. Its cost grew with its own duration, and it did not end in 500 s on three busy cores.

Not covered: layouts that no codec writes, such as packed rows and the beacons in shared memory. A release that changes one must ask `Format.written()` itself.
