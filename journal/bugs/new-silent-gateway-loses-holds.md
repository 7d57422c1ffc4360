# After a gateway's pause of 15 s, `retain_history` cut off its running read

**Found by** the model tester of the core. An open cursor got 72000.

**Cause.** Only nodes that were up were asked what their reads need, and a gateway is marked down after 5 s.

**Fix.** No history is given up until such a gateway answers or has been down for five minutes. Its last answer would not do, as it may have begun reads since.

**Test.** `RisingFloorTest.aGatewayThatIsSilentForAWhileKeepsItsHoldsButNotForEver`, seen to fail before.

**Rerun.** The find exits 0 on real processes.

**Cost.** After a gateway's death, and after a member's start while one is dead, expired versions are deleted up to five minutes later. They are unreadable on time.
