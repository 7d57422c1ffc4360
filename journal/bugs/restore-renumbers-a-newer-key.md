# `RESTORE` past a new primary key gave every row a new number

**Found by** a model tester of schema changes. After `ADD k SERIAL PRIMARY KEY`, a restore to an earlier delta replaced all rows under new keys, even untouched ones. A new test showed worse: if the new key's default was a constant, all the old rows fell on that one key, and one was left.

**Cause.** Rows were matched only by today's key. Old rows that lacked it all took its default, and nothing looked for repeats.

**Fix.** Old rows are paired with today's by their former key, or by all their values if that is gone (`PairedRows`). A pair keeps today's key. Only a row without one takes the default, and 23505 refuses a key that is taken.

**Tests.** In `DefinitionEdgesTest`: `aRestoreKeepsTheNumbersOfAKeyThatWasAddedSince`, `aChangedOrDeletedRowHasTheNewKeyThatItWasGiven`, `rowsThatHadNoKeyArePairedByAllTheirValues` and `aRestoreIsRefusedIfANewKeysDefaultWouldRepeat`.

**Cost.** Such a restore numbers and joins both sets of rows, and writes fewer.

**Since replaced** by [pairing at the delta that made the key](../column-fillings.md).
