# Nothing noticed a catalog member whose state differed

**Found by** a model reviewer, by reading. No rule is known that would cause it.

**Cause.** Each member makes its own state from the log.

**Fix.** Members exchange digests of the last state of each minute, and of the latest once the log stands still (`Divergence`). One that a majority contradicts goes back to its gate. Any other difference is a trouble in `sys.nodes`. Other nodes' states are not compared; they fetch the leader's at each start.

**Test.** `DivergenceTest`.

**Cost.** One walk over the state a minute, in the background.
