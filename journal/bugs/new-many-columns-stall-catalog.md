# One query of 1,000 ADD COLUMNs stalls the catalog, and is not taken back (open)

**Found by** the model tester of the take-back.

**How it showed.** One query had 1,010 `ALTER TABLE t ADD measure_i INT` and then an error. With 13 nodes on four shared cores the catalog was out of reach for 755 s, and 1,000 columns stayed.

**Cause.** Each change of columns keeps a whole schema. Each part of the entry encoded all of them to check the 16 MB limit, and sorted each one's ids, on every node.
The take-back adds as many schemas again, and is refused if they pass that limit.

**Tried.** An entry now measures each schema once, and the ids are not sorted. With the first change, such an entry took 16 s in a unit test, and its refused take-back 0.5 s. With both, the entry took 4 s.
Both are kept, but they are no fix: on real processes, 13 on five shared cores, a write to another table still got 55000. What else is slow was not profiled.

**Left to try.** Bound an entry by the columns of the schemas that it makes, and not only by its 1,000 commands. Refuse an early effect with 25001 if its rehearsed inverses have no room.

**Test.** `TakeBackTest.columnsAreTakenBackThoughTheyHaveFilled...` is expected to fail. The stall has no test yet. `theSchemasOfOneEntry...` guards the limit, and would pass without the changes.

**Cost.** None.
