# An UPSERT with some drawn keys got other numbers when it ran again

**Found by** `GeneratedKeysTest`, which failed about one time in ten on a busy machine.

**How it showed.** Where its number was taken, it got 23505 or saved the row under the next one, by chance. No row was replaced.

**Cause.** An overtaken statement kept its numbers only if all its rows drew their keys.

**Fix.** It also keeps them if its other rows draw nothing.

**Test.** `GeneratedKeysTest.suchAnUpsertKeepsItsNumberIfItRunsAgain`.
