# Commands gave up if the first catalog member was cut off from the others

**Found by** the model tester of the operator's tools, by reading.

**Cause.** `Operator.ask` went on to the next member only if one could not be reached, and not if it answered that it had no majority.

**Fix.** It goes on in both cases, and next time begins with the member that answered.

**Test.** `AskingMembersTest`, which failed before. It was not tried with a real cut.

**Cost.** With no majority anywhere, a command fails after ten seconds for each member.
