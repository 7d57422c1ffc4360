# How far a narrow sequence skips after a loss

A restore, a recovery or a failover goes on from a log that may lack its end. A `SERIAL` skipped 134 million numbers, so one that had lost more gave them out twice.

| Option | Why not |
| --- | --- |
| Refuse every `SERIAL` until `setval` | Each failover would stop most applications |
| Skip what the hardware could give in the lost time | At the 16 million a second that wide sequences assume, half of a `SERIAL` lasts 67 s. The lost time includes the outage, since a dead primary looks like one that is cut off |
| Stop the primary 100 million numbers ahead of its standby | A dead standby would stop the primary, and it bounds no restore or recovery |

Chosen: make the bound true (`LostNumbers`). A sequence with under 2⁴⁸ numbers left, to itself or its columns, gives 100 million at any speed and earns them back at 250,000 a second. Its counter keeps one time for that, and only an overdrawn one looks at the tables. The skip is the burst, one entry's numbers and that pace over the lost time. Where this is over half of the rest, about an hour for a new `SERIAL`, see [below](#an-old-backup).

The pace trades a load's speed against that hour: a billion rows with a `SERIAL` take an hour, which was computed and not measured. After a skip the burst is spent, so that a second restore of one backup passes the first.

Below version 5 nothing is paced and no rule may change. There the second option is taken, and a sequence is stopped by setting it to its end. At first the command did that by `setval` once the cluster took writes, which left a gap,
and did nothing if it died. Now the counters move first: in the first state of a recovery or a restore, and by a replay of no commits before a promotion. Version 3 has no counters in a replay, so it rises to 4 for that.

## What no rule can know

Let K be all that is left: the kept log, the backups and the clock. Suppose that a cluster goes on from K and gives the number n. Take the history in which the lost end of the log is `setval(s, n, false)` and one `nextval`.
It leaves the same K, so the cluster gives n there too, and repeats it. So every rule that gives any number is wrong in some history, unless `setval` is refused or waits until K has it. It cannot wait for a backup that nobody has taken.
The same holds for `RESTART`, for a new increment, and for `nextval` alone once the lost time is long enough to reach n. A primary must be allowed to reach its maximum.

What can be known is used:

| Lost | Now |
| --- | --- |
| A `setval` or `RESTART` back | Covered all along: it only lowers the numbers |
| One ahead, within the burst | It pays from the burst like so many numbers, so the skip covers it (`setAhead`). Making a longer one wait at the pace would hold `setval(s, 1e9)` for an hour |
| Any that a later increment or backup has, in a restore to an earlier delta | The restore reads on, and skips from the furthest place (`LaterNumbers`). That reads the later increments once |

## An old backup

After an hour the bound passes half of a `SERIAL`, so nearly every real restore stopped every `SERIAL`. By the proof, no rule both goes on and never repeats, unless the primary gives up some numbers.

| Option | Why not |
| --- | --- |
| **Stop until `setval`** | Chosen, though nobody knows the last lost number. People set it to the greatest restored id, and so repeat every lost one |
| A slower pace | Half of a `SERIAL` in a month is 400 numbers a second |
| A band that primaries jump over, for restores alone | Never repeats for one restore. But no existing backup's primary kept to it, two restores share it, and the restored `SERIAL` stops at the band's end |
| Skip half of the rest, if that is more than a burst and more than the sequence had used in its life | Built, and taken out again. A repeat needed over 715 million lost numbers of a `SERIAL`, but it was a bet that nothing told the operator of. And two restores of one backup went on from the same number, so the second repeated all of the first's |

So the sequence stops. The command and the error give the `setval` to run, and say that the restored rows do not show the lost numbers. The cost is one statement for each `SERIAL` after nearly every restore.

**Left.** A standby at version 5 cannot tell that its dead primary was not paced.

`CountersTest` draws all that it can for ten minutes of stamps, and stays behind the skip.
