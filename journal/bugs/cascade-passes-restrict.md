# A `CASCADE` took rows that a `RESTRICT` would have kept

**Found by** a model reviewer of the manual.

**How it showed.** A row referred to two parents, by a cascading key and by a restricting one. A `DELETE` of both passed, where PostgreSQL refuses it
if the restricting parent comes first.

**Cause.** Actions run key by key, and PostgreSQL's parent by parent.

**Fix.** Before such a cascade, `Restrictions` compares the two parents of each row. The order of their primary key stands for the order in which
PostgreSQL has stored them.

**Test.** `ConstraintAgreementTest.aRestrictionHoldsUnlessACascadeFromAnEarlierParentHasTakenItsRow`.

**Cost.** The child table is read twice more, if it has both kinds of key to one parent.
