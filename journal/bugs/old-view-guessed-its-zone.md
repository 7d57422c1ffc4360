# A view of format 1 guessed its time zone

**Seen.** A view that was written in Oslo with `TIMESTAMPTZ '2027-01-05 12:00'` gave noon UTC to a reader in UTC, an hour off.

**Cause.** Format 1 stored the text alone. Format 2 refused other zones to other users, but took UTC, or an owner's own zone, for the writer's.

**Fix.** Nothing stored says which zone was meant, so such a literal is refused for every reader, with the statement that mends the view. A literal with an offset works as before.

**Tests.** `ViewsTest.aViewOfFormat1IsRefusedWhereItsAnswerDependsOnTheZoneThatItDidNotStore`.
