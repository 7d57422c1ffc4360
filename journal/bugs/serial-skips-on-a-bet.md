# A SERIAL went on after an old backup, and could repeat its numbers

**Trigger.** A restore, a recovery or a failover that lost over an hour, of a `SERIAL` with under a third of its numbers used.

**Effect.** It skipped half of its rest and said nothing. A number came again if the lost writes had used more. Two restores of one backup went on from the same number, so the second repeated all of the first's.

**Fix.** A sequence that cannot skip all that it may have given out stops, and the message gives the `setval` to run. See [the pace](../sequence-pace.md#an-old-backup).

**Test.** `CountersTest.aSerialThatCouldHaveGivenOutHalfOfItsRestStops`, which replaces the test that pinned the bet.
