# A write that outlives its gateway

## The problem

A gateway that died took the whole write with it, though the holders had most of its rows. A load whose gateway was killed or frozen halfway took 1.7 to 1.9 times as long.

Three things tied a write to its gateways. Any failed stream rolled it back. Only the gateway that opened it could commit it. And a stream's place in the order was
the log index of its open, so a piece that was sent again would have beaten the pieces after it.

## Options

| Option | Verdict |
| --- | --- |
| Go on inside a stream, after the last chunk that the holders have | Chunks end where the gateway's memory says, not at a byte that the client knows, and each shard has got a different way. Not built |
| One entry that moves the write and drops all its open streams | The first design. A thawed gateway can still open a stream after that entry, so it needed epochs, and it stopped the healthy streams too |
| Numbered parts, of which the first try to finish counts | Chosen |

A part's stream has an id made of its number and its open's index, so it keeps its place and is still unique. Closing it discards every other try, by the means that savepoints
already had, so the holders needed no change. A late try is refused or discarded whichever way the race goes. A client that never heard whether its try finished
just tries again and gets 23505, which matters for tables without a key, where a repeat would add rows.

So the death of a stream's gateway needs no entry at all. Only the owner's needs `TakeOver`. After that the former owner must not be able to end the write, as it would on seeing its
client gone: gateways now send `Abandon` for a shared write, which the catalog ignores from anyone but the owner.

## The size of a piece

What is sent again is the pieces that were on their way, so small pieces resume better. But each is at least one chunk for every shard. Ten million rows under the readers, on 32 cores in a slow hour,
medians of six warm deltas (twelve in the first line), in seconds:

| | Acknowledged | Applied |
| --- | --: | --: |
| Before: 8 streams, pieces of 130 MB | 1.54 | 2.37 |
| 8 streams, 17 MB | 1.70 | 2.97 |
| 8 streams, 33 MB | 1.60 | 2.48 |
| 4 streams, 33 MB | 1.70 | 2.64 |
| 6 streams, 66 MB | 1.57 | 2.43 |

Pieces are now of up to 64 MB, and larger once each stream has sixteen. Part of the cost was probably that each COPY allocated its own buffers; they are now shared.

## What it gives

Five million rows, with seven nodes and the loader on eight cores of a busy machine, one run each. Undisturbed loads took 2.3 and 2.7 s. The fault came after 0.8 s.

| Fault | Seconds |
| --- | --: |
| A gateway is killed | 2.9 |
| One or the other is frozen | 6.9, 5.0 |

With ten million rows and the fault halfway, undisturbed loads took 3.2 to 3.8 s, a killed gateway 4.6, and a frozen one 11.4 and 7.5. So the kill costs about 1.4 times, and **misses the aim of 1.3**.
A whole load through the survivor alone took 4.2 s. The likely cause is that a gateway has threads for only its share of a machine's cores.

We did not separate a frozen one's time into noticing and sending. The loader waits twelve times its slowest probe, which on a full machine is seconds.

## Wrong turns

- The watch on a silent gateway closed all connections to it, the idle owner's too. Where only the path had stalled, the gateway saw that close and rolled the write back just before the
  takeover. `ResumedLoadTest` found it. An idle connection is now cut only at its next use.
- An open stream keeps its owner's idle timeout from running, since the stream has its own. A failed part stays open, so a stopped loader would have held its table for ever.
  The catalog marks such a try as abandoned.

## What is left

A compressed file, or one that is read cell by cell, is a single piece, and is sent again whole. A write that is not moved within the five seconds
that the catalog waits starts over. [Later work](slow-gateways-in-a-load.md) replaced the quick cut.
