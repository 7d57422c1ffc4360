# A view took its reader's sequence, in some spellings

**Found by** a model tester of the clients.

**How it showed.** `nextval(CAST('s' AS regclass))` and `nextval(('s'))` followed the reader's path, in views and defaults.

**Cause.** Two matchers knew only a string directly after `nextval(`.

**Fix.** `RelationStrings` goes through parentheses and casts, for both. In a view, `'s'::text` is resolved at each run, as in PostgreSQL.

**Test.** `WrittenMeaningTest.aDefinitionKeepsItsSequenceHoweverThatIsWritten`.
