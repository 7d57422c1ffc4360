# Engines that share code are one vote

## The problem

The row and memory engines store rows through the same code, and so do the column and analytic engines. The scrub
counted copies. With a bug planted in the row encoder, a table in `row, memory, column` had its one right copy
outvoted, rebuilt from the wrong data and deleted, after which `CHECK TABLE` found all in order. A default table is
in that position whenever its column or analytic node is down.

## What else was of that kind

Asking "where does one copy vouch for another?" found three more. `ScrubTest` in the simulation has a test for each of
these five, and all five failed before the change.

| Case | Cure |
| --- | --- |
| Two engines of a family outvote a third | A camp's weight is the number of families in it, and a tie repairs nothing |
| An emptied column node rebuilt itself from the row engine, then voted with it: two families against one | A rebuild prefers its own family, unless the copy is itself disputed |
| History was archived on the word of row and memory, after which the column engine dropped the only right versions | The confirming copy is of another family, if the shard has one |
| A repair deleted the files that dissented | They stay, marked `disputed` |
| Nothing read through the memory engine's hash index, which serves nearly every point read | The digest includes lookups |

## Choices

- **Keeping the files.** Dumping the copy's versions would be the same for every engine, but it would pass through the
  code under suspicion. Copying or renaming the folder needs room, or a rename of open files. A mark inside the old
  generation costs nothing. The copy is checkpointed first, since a small write may be only in the redo log.
- **A bound.** A bug that comes back after each rebuild would keep a folder at every scrub. After three the copy stays
  fenced, which also stops its wrong answers.
- **Lookups are voted on like the rest.** A copy whose lookups contradict its own scan is wrong without any vote. But a bug
  in shared code would then fence every copy of a table in one family at once, and leave nothing to rebuild from.
- **The sample** is the 512 keys of least salted hash. That is the same on copies that scan in different orders, covers a
  small shard whole, and includes deleted keys.

## The price

A table kept in one family is never repaired by the scrub, only reported. Archiving waits while every copy of the other
family is down.
