# Backup and restore

The options below were weighed, not measured.

**Who touches the place.** Engine nodes could write to it directly, which would scale with them. But a folder would then have to be
shared and writable by each, and a path that is not shared would scatter the backup silently. So bytes pass through the command,
and one machine's network is the limit. The nodes still scan and encode, one file a request. A request names the last key and
`sys_from` of the file before, so a node keeps nothing and any other can take over.

**Consistency.** A version's life up to a delta never changes, so reads at one state of the catalog are consistent whatever is
written or archived. Two things take data away:

- A rewrite deletes cold files. Those are then read afresh through the engines, which find the new files.
- Truncation. A tag at each table's floor would have stopped all truncation for hours. With no tag, a short `retain_history` would
  overtake every backup. A tag at the backup's delta lets the floor rise that far, and the backup takes the highest floor that it
  met. A killed backup would leave the tag for ever, so the command replaces it every 20 s and catalog members drop one that they
  see twice, 2 minutes apart. That needed no new kind of state.

**Never half restored.** The first plan formed the cluster and then filled it. An interrupted restore would have left a cluster that
took writes and could read only some tables, or needed a "restoring" state in every gateway. Instead the files go to the nodes while
those still wait for a cluster, and forming it is the one atomic step. After that, a copy at delta 0 behind a released change is what
a rebuild already mends; it only had to look for a seed before asking a peer. The price is that each holder is sent the files.

Replaying each delta as a write was ruled out: it costs the whole history's applies, and truncated deltas cannot be replayed.

The new state is made with the catalog's own `Draft`, replacing only what concerns nodes. Users and rights were added to the state
while this was being written, and came along with no change here.

## Resuming

We had left this out because a killed backup's tag lapses. But the tag only keeps the delta readable, and it usually still is. So a
resumed run makes a new tag, and refuses in the rare case that a table has been purged or truncated past it.

| Question | Chosen | Why not the other |
| --- | --- | --- |
| Which delta? | The first run's | At a later one, every hot file is out of date |
| By itself, or when asked? | `--resume` | A job that names one place each night would report success for last night's delta |
| What is noted? | Each request's answer, 32 or five seconds' worth to a file | A note for each file doubles the syncs. A position for each shard cannot be shared by two runs |
| Two runs at once? | A resumed run's files have names of their own, and a sealed place is not sealed again | Engines end files at different rows, so equal names could have other bytes. No lock can tell a dead run from a slow one |

Two runs that seal in the same instant can still spoil each other; the read-back that ends each then says so. The test that restores
a backup into a cluster of another shape now does so from one that was cut off and resumed while history moved.

## Following the manual on network namespaces

Three namespaces with TLS, nodes run from the release archive by a user who is not root. It found:

- An edit of the operator's `cluster.yaml`, such as naming a cold store, had no way to reach the machines' folders. Hence
  `cluster refresh`.
- On a crowded machine `cluster recover` said twice that no member had the catalog, while three ran. It asked once, for a second,
  and the likely cause is a fresh JVM's first TLS handshake. Had only some answered, it would have left live members out. It now
  asks for up to 5 s.
