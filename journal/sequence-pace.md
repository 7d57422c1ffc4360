# How far a narrow sequence skips after a loss

A restore, a recovery or a failover goes on from a log that may lack its end. A `SERIAL` skipped 134 million numbers, so one that had lost more gave them out twice.

| Option | Why not |
| --- | --- |
| Refuse every `SERIAL` until `setval` | Each failover would stop most applications |
| Skip what the hardware could give in the lost time | At the 16 million a second that wide sequences assume, half of a `SERIAL` lasts 67 s. The lost time includes the outage, since a dead primary looks like one that is cut off |
| Stop the primary 100 million numbers ahead of its standby | A dead standby would stop the primary, and it bounds no restore or recovery |

Chosen: make the bound true (`LostNumbers`). A sequence with under 2⁴⁸ numbers left, to itself or its columns, gives 100 million at any speed and earns them back at 250,000 a second. Its counter keeps one time for that, and only an overdrawn one looks at the tables. The skip is the burst, one entry's numbers and that pace over the lost time. Where this is over half of the rest, about an hour for a new `SERIAL`, `nextval` is refused until `setval`.

The pace trades a load's speed against that hour: a billion rows with a `SERIAL` take an hour, which was computed and not measured. After a skip the burst is spent, so that a second restore of one backup passes the first.

Below version 5 nothing is paced and no rule may change. There the command takes the second option, by `setval`, and stops a sequence by setting it to its end.

**Left.** That happens just after the cluster takes writes, and not at all if a recovery's or a failover's command dies in between. A lost `setval`, `RESTART` or change of options is outside any bound, as is a primary below version 5 whose standby is at 5.

`CountersTest` draws all that it can for ten minutes of stamps, and stays behind the skip.
