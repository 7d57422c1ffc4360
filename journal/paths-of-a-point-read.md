# The paths of a point read

## The problem

A point read had three runners, three sources and five proofs. We meant to delete those that a more general one matches.

## Runners

Comparing them showed a gap. Only bare columns of one key took the quickest runner, and the second refused whole keys. So `WHERE id = $1 AND deleted_at IS NULL`, `LIMIT $2` or `SELECT n + 1` took the general path: another thread, no cache, no copy in place and no lease.

Now one runner on the event loop (`LoopQueries`) fetches a key's row or a few rows, and runs the executor over them. It also takes simple queries by a prefix or an index, which had always gone the general way.

One gateway on an overloaded host, 5 million rows, 16 connections flat out; the last two of five rounds of 5 s, before which the code was still being compiled.

| A read by key | Thousands a second | CPU of all nodes, µs |
| --- | --- | --- |
| Bare columns, with no executor | 33, 42 | 59, 52 |
| With a further condition, through the executor on the loop | 32, 27 | 66, 73 |
| With a condition that still takes the general path, as that one did | 3.6, 2.1 | 760, 820, and still falling |

The executor costs a tenth to two fifths more, so the short cut for bare columns stays, as one method of that runner. The general path stays for all other queries.

## Sources and proofs

None was deleted, since each is alone in something.

| | Alone in |
| --- | --- |
| The copy in place | Keys that were never read before, with no message: on one host, all of them |
| The cache | Other machines' rows, of which it serves [55 to 60%](holding-reads-back.md), and reads by index |
| Beacons | A proof with no message and no clock |
| A quiet majority | Two followers' word, so that a proof can travel with two lookups in three |
| Only bookkeeping since | Reads during an election while a write is open |
| Without a majority | Reads of named deltas, and logins, with no catalog |
