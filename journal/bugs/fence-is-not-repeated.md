# An outvoted copy went on serving if one call failed

**Found by** a model reviewer, by reading. Gateways also kept its cached answers for a minute if the node fenced late and then died.

**Cause.** `Scrub.settle` ignored a failed fence, and cleared the caches just once.

**Fix.** It compares and fences again every few seconds until the copy is fenced, agrees or is gone, and clears the caches each time. If the comparing node dies too, the next scrub of that shard begins again.

**Test.** `CachedReadsTest.aFenceThatIsLostIsSentAgain` and the one after it.

**Cost.** None.
