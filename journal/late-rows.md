# Leaving out late rows

**The problem.** A scheduler's retry of 12:02 came after 12:04, exited with 0, and turned `DELIVERED` back into `BOOKED`.
`newer_by` must give the result of making a write's changes one after another, however they arrive, and a row that is left out must get no new version.

## Where to decide

| Option | Why not, or why |
| --- | --- |
| In the engines, as they apply | Lookups see through stages, and constraints, `changes()` and standbys all take staged rows as final. Each would need the rule |
| In each stream, against the committed row | Another part may delete the key first. Then a lower value is not late, and dropping it loses a row |
| At `COMMIT`, staging the committed row over the late one | That makes a version with equal values, which the audit trail would show |
| At `COMMIT`, discarding the statements' streams and staging the rest | A node forgets discarded chunks for good. A connection that resumes the write needs them, and a former owner's late seal could take them from under a commit |
| **At `COMMIT`, stating the shard anew** | The statements' chunks stay in the manifest, and derived chunks from sequence 2²⁹ on hide them. A shard with nothing but late rows is left out of the commit |

A write that is not shared decides in each statement (`LateUpserts`), since its later statements, counts and `RETURNING` need the answer. It keeps each key's value in memory,
and reads its own stage back once that is full. Both ways use `NewerBy`.

## Repeated keys in one chunk

A chunk keeps only a key's last change, which need not be its newest. Keeping all changes would have put a hot key's half a million rows into one page of a read-back.
So a joined stream sorts 32 MB at a time, drops what is lower than an earlier row of the same round, and puts a delete that an upsert follows into an earlier chunk (`ConditionalUpserts`).

At first the count was not exact: an upsert that a later change replaces never reached the fold, and was judged against the committed row alone. See [the bug](bugs/left-out-was-off.md).

## Deletes

The rule speaks of upserts and of a stored row. So a retry of 12:02 brings back a row that 12:04 deleted, and its own deletes remove rows that 12:04 made again. Both would surprise someone who expects loads to commute. We kept the rule, for these reasons.

| Option | Why not |
| --- | --- |
| Judge an upsert by the deleted row's last version | Retention, `TRUNCATE HISTORY` and `ERASE` remove that version, so one load would give different rows on different days. Every new key would need a search of the history, cold files too. A last version also does not say when the delete happened: 12:00 stored, 12:04 deleted and 12:02 retried passes |
| Keep a tombstone with the delete's value | `DELETE` has no value to give it. Every engine, checksum, backup and standby would carry rows that no query shows, for ever or until a second horizon. That is a new format |
| Leave out a delete whose own value is lower | Often it has none. Debezium's deletes have only the key, with NULL or zeros elsewhere, and `load --replace` and `DELETE` have no value either. Those would all be dropped as late, or need exceptions. It would also mend only one of the two cases |

A feed that needs both can mark a row as deleted by an upsert, and read through a view. That is the tombstone, with a value that the feed chose, and the manual shows it.

## Figures

Ten million rows over ten million, 523 MB of CSV. One run each, with a load average of over 100 on 28 cores, so read them only as rough ratios.

| Table | Late rows | Seconds |
| --- | --- | --: |
| Without `newer_by` | | 5.6 |
| With it | None | 9.2 |
| With it | One in a hundred, so every shard is stated anew | 9.9 |
| With it | All | 10.8 |

A table without the option takes none of these paths. The fold runs in the committing gateway; a node that holds the stage could do it, as for partial rows.

## How it is tested

`Feeder` keeps a model that makes each change in turn, and checks the rows and the delta of each. It runs in the simulation (`SafeLoadsTest`) and in the fault test (`safe-loads`).
