# Two relations could have one name

**Found by** a model tester of schema changes. A view could take an index's name, any relation that of a key's index, and two open transactions one name for their keys. A sequence could be renamed to its own name.

**Cause.** Those statements did not look at all indexes, and a key's name was not locked.

**Fix.** They look, and from version 4 a new key locks its name.

**Test.** `DefinitionEdgesTest.noRelationTakesANameThatIsInUse`, `DefinitionEdgesTest.twoTransactionsCannotGiveTheirKeysOneName`.

**Cost.** None.
