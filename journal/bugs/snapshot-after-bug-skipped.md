# The snapshot after a bug in a rule could be skipped

**Found by** a model reviewer, by reading. An entry that meets a bug in a rule is refused with XX000, and a snapshot keeps a mended release from replaying and accepting it. So does one after a change of voters, for the gate.

**Cause.** Those snapshots were only begun, in the background, and not at all while another was being saved. That one may be of an earlier state.

**Fix.** The applying thread saves them itself, before the entry is answered.

**What remains.** A member that stops before it has applied the entry has no such snapshot, and may accept the entry under a mended release. Comparing states then finds it.

**Test.** `DivergenceTest.anEntryThatMetABugIsInASnapshotBeforeItIsAnswered`.

**Cost.** Commits wait for one snapshot after each such bug, and after each change of voters.
