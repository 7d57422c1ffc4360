# A change of some columns could fill a gateway

**Found by** the model testers of the write path and of open leads.

**How it showed.** A COPY of 0.9 MB that named two columns ended every gateway, and an UPDATE that lengthened its rows ended
engine nodes.

**Cause.** Omitted columns were added to a whole segment at once. Format 2 had already put both finds right, by `PatchWriter` and
by bounding an expression's values, but still gave long defaults to any number of rows at once.

**Fix.** `ChangeLayout.inPieces` makes no more rows whole at a time than take 2 MB with all their defaults, for INSERT, UPSERT,
COPY, RESTORE and REVERT.

**Test.** `ChangeLayoutTest.longDefaultsAreGiven...`, which uses the new method and so was not run on the old code. Both finds
passed before this change. They pass after it too.

**Cost.** More lookups, each of fewer keys, where defaults are long or columns many.
