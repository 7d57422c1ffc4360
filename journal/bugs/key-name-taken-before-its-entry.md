# A key shared its name with a relation that had just committed

**Found by** a model that read the code. A definition that committed between a statement's look at the names and its entry could leave two relations with one name.

**Cause.** Only the gateway compares a primary key's name with others, and it did so before the name was locked.

**Fix.** It looks again once it holds the lock, if anything was defined meanwhile. The statement then begins again, or gets 42P07 if it cannot. A rule in the catalog would have changed how stored logs replay.

**Test.** `KeyNamesTest`.

**Cost.** None.
