# A command could take effect though its sender took it for refused

**Found by** reading, in a search for ways to save a statement twice. A statement on its own runs again after most errors, and so does each commit of a refused group. That is safe only if every error but 40003 means that nothing was saved.

**How it showed.** In two ways, both provoked in the simulation and neither seen in a real cluster.

- A first attempt was refused, and a second delivery of the same message was accepted later. `Network` allows a second delivery and the simulation makes some, though the real transport makes none.
- A command took effect, and its answer was lost. The repeat failed before it reached the rules, as with XX000, and the sender passed that on as a refusal.

**Cause.** The refusal of a first attempt is in no log, so nothing remembered it. And the client did not tell the rules' refusal from a failed call.

**Fix.** A member remembers the first attempts that it has refused (`RefusedAttempts`). A repeat that fails gives 40003, unless the command is too large or too new for any attempt to have passed.

**Left.** A member forgets as it restarts. No message of the real transport outlives its connection.

**Test.** `RepeatedCommandsTest`, seen to fail first.
