# A spare that was removed while it took a vote kept that vote

**Found by** a model tester of storage. The catalog was left with two real voters, and never mended that.

**Cause.** `cluster remove` and the exchange of places each read the voters, and then acted side by side.

**Fix.** A leader makes one change of members at a time. Removing a spare that is changing places is refused with 55006. A voter that the catalog does not list loses its vote to a spare.

**Test.** `SparesTest`.

**Cost.** None.
