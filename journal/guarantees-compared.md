# Do the guarantees promise less than they did?

A model compared `docs/guarantees.md` with that of format 2, row by row.

| Difference | Verdict |
| --- | --- |
| Commits stop when one of several zones is left, or when the only member outside the main zone fails | The cost of a fix, and only where zones are named. See below |
| Delta numbers jump at a recovery | The cost of a fix: without the gap, a number named two states |
| Drifting clocks are doubted like stepped ones | Drift was not covered at all |
| A ClickHouse server counts as no disk | Stricter |
| `READ COMMITTED`, a write's view of its own changes, tagged deltas beyond the retained history, `start_with_member_absent` | Each is asked for, or concerns only the connection that wrote |
| A bug in a rule costs one request, definitions take one delta, and a lost zone loses no write | Stronger |

Format 2 promised commits while any two engine machines could be reached, and so [lost acknowledged writes with one zone](bugs/both-disks-in-one-zone.md). Format 3 promised that a zone's loss costs none.
Both cannot hold: a write that is acknowledged while only one zone answers is in that zone alone, and that zone may be lost next. Falling back to machines after a wait only moves that moment.
The promise that keeps data wins. The page has format 2's rows again, for every cluster, and lists what named zones add and cost apart from them. An operator who prefers the commits gives the zone up with `cluster remove`.
