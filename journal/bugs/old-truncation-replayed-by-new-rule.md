# An old log's truncation replayed to another state

A model tester of upgrades found it, in code that was never released. On format 3, `TRUNCATE HISTORY` passed a lagging standby and deleted cold files. After a start with the new code the catalog listed those files again.

The rule that holds deletions back for a standby did not ask for the entry's format, so it ran on old entries too. It now applies from version 4 on.
The slots for a key's first column had likewise changed the memory engine's shared layout within format 3, and wait for version 4 too.

Tests: `ConsumersOfFormat3Test`, and `PinnedRecordsTest`, which now holds the messages of format 3 as well as what it stored.
