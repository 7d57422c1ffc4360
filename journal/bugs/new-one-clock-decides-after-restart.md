# After a restart of all members, one slow clock could decide the stamps

**Found by** the model tester of the fixes to the core.

**How it showed.** All members restarted, one with a clock an hour slow, and a second was paused just after the gate. Both that ran took the slow clock's time. Once it was put right, a read by time gave a row that had not yet been sent.

**Cause.** With no time of its own and none from another member, a member took the earlier of two clocks that disagreed.

**Fix.** It now has no time until most clocks agree or every voter has answered.

**Test.** `ClusterClockTest.twoMembersThatStartWithClocksThatDisagreeWaitForTheThird`, seen to fail before.

**Rerun.** The find's write now gets 40003 during the pause, which its script did not allow for. A copy that writes after the pause instead exits 0.

**Cost.** In that state nothing commits until the third member answers or the clock is put right. If all answer and no two agree, the middle clock is still taken, and of only two voters the earlier.
