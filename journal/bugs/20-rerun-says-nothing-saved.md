# The rerun after exit 3 exited with 1, though the load was saved (20)

**Found by** the model tester of the connectors.

**How it showed.** The link failed just after COMMIT, and was still down for the advised rerun, which said that nothing was saved.

**Cause.** Only a COMMIT of the same process counted as doubt.

**Fix.** A given label is in doubt until the catalog has called it free. Until then, a cluster that cannot be reached, or another
write that holds the label, gives exit 3. Mistakes that a retry cannot cure, such as a missing file or a wrong password, still give 1.
Reading the code for other false 1s found one: a temporary folder that could not be deleted after the commit. That is now only reported.

**Test.** `LoadingTest.aRerunThatCannotLookItsLabelUpSaysThatTheOutcomeIsUnknown` and `ScratchTest`, each seen to fail without its fix.
`rerun-says-nothing-saved` exits 0.

**Cost.** A first run with `--label` against a cluster that is down exits with 3 too, since it cannot know that it is the first.
