# The start gate took a damaged log for a whole one

**Found by** a model tester of the start gate. One member was empty, one had a bad byte in its log, and the third that had some deltas was late. They were lost. A catalog of one member lost them in silence too.

**Cause.** `LogFiles.read` only logged the damage, and Ratis takes some damage for the end of the file.

**Fix.** `LogDamage` finds how far the log reached. A member counts as empty, at the gate and in the plan of a recovery, unless the best log reaches as far. A tester then found that in a cluster of version 3 only the damaged member knew. There it now shows no log, and tells the rest to those who ask.

**Test.** `ForgottenDeltasTest`, `LogFilesTest`.

**Cost.** A catalog whose every copy of an entry is damaged needs `cluster recover`.
