# A dumped definition lost its time zone

**Found by** a model tester of SQL, as a lead.

**How it showed.** A time in a check, default, index or view was shown as written, and so restored in the restorer's zone.

**Cause.** The zone is stored beside the text.

**Fix.** The text is bound again to learn which strings are instants (`ReadInstants`), and those are shown with offsets.

**Cost.** Showing a definition that has strings binds it.

**Test.** `WrittenMeaningTest.aShownDefinitionKeepsItsInstantsInAnyTimeZone` and `onlyTheStringsThatMeanInstantsAreShownWithOffsets`.
