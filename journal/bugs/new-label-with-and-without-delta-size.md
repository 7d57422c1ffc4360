# One label loaded twice, with and without `--delta-size`

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** `load t a.csv b.csv --label L` gave delta 13, and the same with `--delta-size 1GB` gave delta 14, over whatever had changed in between.

**Cause.** One commits `L` and the other `L/1`, and neither looked for the other.

**Fix.** Once it holds the table, each looks for the other's label, and refuses if that has committed.

**Wrong guess.** Another size was suspected too. It loads nothing twice: a part with other files fails its fingerprint.

**Test.** `LoadingTest.aLabelLoadsOnceWithAndWithoutADeltaSize`, seen to fail first. **Rerun.** Refused by a real cluster.

**Cost.** One look-up for a load with `--label`.

## A label was refused after one that looked like its part

**Found by** a model tester, as a lead. After `load t jan.csv --label 2027/1`, a load with `--label 2027` got 23505.

**Fix.** A part's fingerprint ends in ` part`, and only such a delta stands in the way. Parts that format 1 committed lack that: they still resume, and guard nothing, as in that release.

**Not taken.** Comparing the files, since January's file may well begin the year's load.

**Test.** `LoadingTest.aLabelIsFreeAfterOneThatOnlyLooksLikeItsFirstPart`, seen to fail first. **Rerun.** Loaded by a real cluster.
