# A commit that Raft has, and the second zone has not

Where one zone has a majority of the catalog, Raft commits an entry without the other zones. Holding back the answer left every other way to learn of it
([the bug](bugs/commit-shown-in-one-zone.md)).

| Option | Result |
| --- | --- |
| Hold back each kind of reply | The feed, probes, beacons, searches and the stream would each need it. The feed is ordered, so no node could start or be marked down until the zone returned |
| Make Raft's quorum include the zone | The same stall, and the lost member could not be removed |
| Ask the outside member just before logging | Narrows the window to a round trip, in which a busy cluster always has a commit |
| **Run no entry until a later one says whether it reached the zone** | Chosen. Nothing can tell of a delta that no state has yet |

The leader marks each command as awaited, and logs one verdict for all that the outside member has stored, or after 2 s for all that it has not (`ZoneVerdicts`). Every member holds
committed entries until then (`HeldEntries`). One that missed the zone runs as usual unless it would make a delta, and is then refused. A new leader decides those that its predecessor left.

A recovery keeps an entry that has no verdict, since the verdict may have been in the lost zone alone. So a refusal by a verdict is held back until the second zone has that verdict, and the client
otherwise hears that the outcome is unknown. A first version refused at once. Under load, with the second zone killed and then the first lost, the recovery kept one refused row.

Such a catalog pays a second round of the log for each command, and stands still for up to 2 s at a time until a failed outside member is marked down. Any other pays one more decoding of each entry.
