# A record of what was done

One could move a month-end tag, redefine a view, change rights and truncate history, and leave no trace.

## Where events live

| Option | Why not |
| --- | --- |
| An ordinary table that the gateway writes to | Not atomic with the deed, and its owner could truncate it |
| A delta for each event | Tags and grants are promised to take no delta number |
| A list in the catalog's state | Every node holds the state, and it is sent whole to one that starts |
| **A second series beside the deltas, made by the rules in the same entry** | Chosen. `Annals` is the part of `History` that both now share |

The words come from one exhaustive `switch` over the user's commands (`Deeds`), so a new command does not compile until
it says what it did. Dropped views are found by comparing states, which catches every cascade.

## What nearly made it grow

- A retention policy raises a floor every 2 s on a busy table: 2.6 million events a day for 60 tables. It now makes one
  an hour for each table. `sys.tables` has the present floor.
- A backup renews its tag every 20 s. Those commands are no user's, and make no event.
- Files were written only at a snapshot, every 10,000 entries, and one `GRANT` on all tables is an event for each. A
  member now takes a snapshot as soon as 4,096 events wait.
- A view's query may take a megabyte. A detail is cut at 4,000 bytes and ends in a hash.

## Entries of format 1

After an upgrade each member replays the log from its own last snapshot. Had old entries made events, the members
would have numbered them differently for ever. We first went by the format that the state records, but replaying an
old start of a node raises that too. So the entry itself says whether it makes events.

## Recoveries and restores

Both are written by one process that has compared its clock with nobody, and so do not move the stamp. Their events wait
in the state for the next start of a node, which always comes before any commit.

`RESTORE TABLE` and `REVERT` are ordinary writes to the catalog. They describe themselves in one more entry, which becomes
an event only if the write commits. No commit message had to change.
