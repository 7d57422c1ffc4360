# Nothing noticed a catalog member whose state differed

**Found by** a model reviewer, by reading. No rule is known that would cause it.

**Cause.** Each member makes its own state from the log.

**Fix.** Members exchange digests of the last state of each minute, and of the latest once the log stands still (`Divergence`). One that a majority contradicts goes back to its gate. Any other difference is a trouble in `sys.nodes`.

At first that left out version 3, members of two formats, and all other nodes, so a rolling upgrade went unchecked. Now a digest covers the components of the cluster's version (`StateDigest`), and equals that of 878c1505 at version 4.
Every node compares its own with the members', and stops if a majority contradicts it. Releases before this one give no digest at version 3.

**Test.** `DivergenceTest`.

**Cost.** On each node, one walk over the state a minute in the background, and a small request to each member every 10 s. An entry costs a comparison of two minutes, and a read nothing.
