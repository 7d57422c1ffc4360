# The limits of backups and standbys

Each stated limit was taken up again.

## Fixed

- [A restore reused delta numbers](bugs/restore-reuses-delta-numbers.md).
- [Sequences repeated](bugs/sequence-repeats-after-restore-or-failover.md) after a second restore, or on a standby whose rows were ahead of its counters.
- [A run succeeded on a damaged chain](bugs/increment-follows-damage.md).
- [A recovery lost a fence](bugs/recovery-loses-fence.md).
- `TRUNCATE HISTORY` stopped a standby. The primary now keeps what the standby has yet to read. A refusal would have let a standby hold up a statement, which it is promised not to do.

## Leads that did not hold

A file of deltas that outgrows a message is restored (`LargeRestoreTest`). A member whose disk had no inode left, and got them back one at a time, waited and then started.
That trial is not known to have met a lack of room within Ratis's own start, which still has no test.

## No fix is possible

| Limit | Why |
| --- | --- |
| A narrow sequence repeats if the lost deltas took over a sixteenth of what was left | The same backup is left whether they took no number or all but one. Only a sequence that gives no more is safe in both |
| Two live clusters that jumped a minute apart meet after 60 million deltas | They cannot speak, the later must get the higher number, and both count on by one. So the clock divides the numbers between them. Below 2⁵³, which readers of JSON need, no scale gives over 350 million a minute for 50 years |
| A standby that missed two failovers, or a restore or a recovery that missed one after an earlier jump, can get lower numbers, for 13 days for each | Each failover is promised to be 2⁴⁰ further on, however soon it comes. Who knows of none would have to pass any number of them, while the first of them, knowing as little, chose by the same rule. Going by the clock alone would order them all, and give up that distance from a primary that may still run |
| A promotion without the primary loses its last deltas, and does not stop it | No commit waits for a standby, and nothing reaches a primary that is cut off. A lease would stop the primary whenever its standby is away |
| A client that lists both sites, and does not say which it wants, may see an older delta | Its login is the same as that of one who wants the standby, and names no delta. The standby must answer that one while the primary is out of reach |
| A copy lacks a table that was purged before its rows were copied | `PURGE` is promised to destroy the rows, and no standby or chain may hold it up. Reads get an error |
| A machine made from a snapshot of whole disks takes over the rows, in a real server, of an original that has not run since | Its disks have the same bytes and inodes as disks that were moved to it. Those must keep their rows, which may be a table's only ones. Copying the rows to a new namespace whenever the machine is another would need twice the room, and leave purged rows in the old one for good |
| On a standby, a drop ends the held cursors of all but the owner and superusers | The stream has only what a transaction's definitions came to. So a drop is the same record with and without a `REVOKE` before it, and after one the rows must not be given. Only a change of the stream would tell them apart (`StandbyTest.aHeldCursorOutlivesTheDropOfWhatItHasRead`, expected to fail) |
| A copied cluster loses cold history that its original deletes | The original cannot know of a copy of its disks. The copy's reads get an error, and its `PURGE` must leave the original's files |

## Missing features

Encrypted backups and scratch files, a standby with fewer rights than its primary's operator, a synchronous standby, and a standby on real machines that starts again by itself.
