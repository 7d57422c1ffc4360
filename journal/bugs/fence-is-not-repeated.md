# An outvoted copy went on serving if one call failed

**Found by** a model reviewer, by reading. Gateways also kept its cached answers for a minute if the node fenced late and then died.

**Cause.** `Scrub.settle` ignored a failed fence, and cleared the caches just once.

**Fix.** It compares and fences again every few seconds until the copy is fenced, agrees or is gone, and clears the caches each time.
From version 4 the catalog lists the copy until then (`Fences`), so any leader carries on if the comparing node dies.

**Test.** `CachedReadsTest.aFenceThatIsLostIsSentAgain` and the two after it.

**Cost.** One more entry for each fence, and a new component of a node in format 4.
