# One format number, and pinned records

## The problem

Codecs are derived from record declarations, so adding a component changed a stored format without anyone noticing. Every
version stayed 1. A build one day younger took a good catalog snapshot for damaged and asked for `cluster bootstrap`. Two
swapped `long` components would have been misread with no error at all. Commit c05cd8d is released, and nearly every
stored record was about to change.

## Options

| Option | For | Against |
| --- | --- | --- |
| Tagged fields, as in Protocol Buffers | Old and new read each other | Format 1 has no tags, so it needs a reader of its own anyway; more bytes in every message |
| A frozen copy of each old record, and a conversion | Explicit | 293 lines of declarations twice, and a converter for a record that only gained a flag |
| A version for each kind of file | Only what changed is bumped | A record such as `Schema` lies in five kinds of file, and whoever changes it must find them all |
| **One number for everything, and `@Since` on added components** | One rule. The header sets the format of the bytes, and the codec follows | The old release refuses every new file, even one whose layout is the same |

The last one's cost is no real loss: going back needs all files readable, not some.

Files are not converted at the start. That would rewrite a node's whole disk before it served, and need twice the space.

## What holds it

- `records-1.txt` lists what format 1 stored. Today's declarations, seen as of format 1, must contain every line of it.
  `records-2.txt` must equal today's. The roots are found from class literals beside `Codec.of`, so a new record cannot be forgotten.
- The declarations say nothing of meaning: a format 1 log entry is replayed by today's rules, and a `byte[]` hides its layout.
  So `ReleasedFormatsTest` opens folders that c05cd8d wrote, killed with stages unreleased and small writes pending, and compares
  each delta on each engine with the answers that c05cd8d gave. It then writes, merges, archives and restarts, and compares again.

Our first archive was too kind. The catalog takes a snapshot every 10,000 entries and spills history every 16,384 deltas, so a
cluster of thirty deltas had only the empty first snapshot. It now makes 20,500 small commits with a node away, which puts
pending changes into the snapshot and a file of history on disk. It packs to 1.5 MB.

One trap: an engine's manifest wraps its content as bytes, which lost the file's format on the way in. The wrapper now
carries it.
