# A view outlived a type that it names

**Found by** a model tester of operations. One connection created a view with a cast to an enum, and another dropped or renamed the enum before that committed. Both succeeded, and the view gave 42704. `DROP SCHEMA ... CASCADE` left such a view too.

**Cause.** The catalog did not know a view's types. Only the gateway looked for them, among the views that had committed.

**Fix.** A view records its types. It locks their names, and the rules and `Integrity` check them. A view from format 3 has only the gateway's check until it is replaced.

**Test.** `TypesOfViewsTest`.
