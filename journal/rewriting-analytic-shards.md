# When the analytic engine rewrites a shard

## The problem

After 32 deltas, a shard was rewritten whole once its newer parts had an eighth of the oldest part's rows. The shards of a table grow alike, so all 64 fell due
after the same delta: over 100 GB at three billion rows.

## Taking turns

A copy's patience would not do. It counts the copies that one node has opened, so with one shard on each node all have the same. The factor is now from 2/3 to 4/3, by a hash of the oldest part's last key, as in the row engine.
It multiplies both the eighth and the 32 deltas, since tables of middle size are held by the second. By arithmetic, at three billion rows the first rewrites spread over deltas 25 to 50, and later ones drift further apart.

## Bytes against reports

One shard of 732,000 shipments and 720 spread deltas of 2,441 rows, which is the ratio at three billion. Every seventh delta was followed by a scan of three columns. Thread CPU, two runs each, side by side on a busy machine.
The other ranges also waited for 32 to 64 deltas.

| Due at | Bytes a changed row: integer key, UUID | Upkeep, ns a changed row | First scan, ns a row: integer key | UUID |
| --- | --- | --- | --- | --- |
| 1/8, as it was | 400, 577 | 4,830 to 5,110 | 24.5, 25.5 | 47.5, 46.0 |
| 1/8 to 1/4 | 293, 429 | 3,800 to 4,050 | 24.3, 26.0 | 49.8, 48.6 |
| 1/4 to 1/2 | 218, 273 | 2,850 to 3,250 | 24.9, 26.4 | 55.7, 54.1 |
| 1/2 to 1 | 193, 234 | 2,490 to 2,920 | 26.1, 27.1 | 61.6, 58.7 |
| **1/12 to 1/6**, chosen; one later run | 396, 531 | 4,870, 4,760 | 24.2 against 23.1 | 45.2 against 47.5 |

Waiting for 1/4 to 1/2 would halve the bytes and save two fifths of the upkeep. But the first report after a delta would take 17% longer with UUIDs, and 2 to 4% with integers, and reports must not get slower.
So the mean stays at an eighth, and the gain is only that rewrites no longer come together. A first scan matches every key again. If it kept its findings and matched only the new part, the longer wait would cost little.
