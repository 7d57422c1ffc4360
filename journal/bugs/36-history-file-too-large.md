# A file of the catalog's history was too large to send

**Found by** the model tester of the core's open leads.

**How it showed.** After 16,384 commits with the longest labels and fingerprints, a wiped member waited for ever for a file of 68 MB.

**Cause.** A file went in one message. Replies about deltas were likewise bounded by their number and not their size.

**Fix.** Both end after the page that passes 4 MiB, and the caller asks for the rest. Events were already bounded, at 256 of 4,000 bytes.

**Test.** `HistoryTest.aFileOfTheLargestDeltasReachesAnotherMemberInMessagesThatFit`, run only with the fix.

**Rerun.** `deep/history-file-too-large`: exit 0. It was not run before the fix.

**Cost.** `member.segment` names a position, and a reply of `catalog.history` says whether there is more.
