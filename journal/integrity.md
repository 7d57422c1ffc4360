# One check of the catalog's integrity

A branch's locks are meant to keep its definitions valid until it commits. Each kind of definition needs the right locks, and some
lacked them: a tag, a consumer, and whatever a savepoint can bring back.

`Integrity` says what is wrong with a state: an id or a name that two things have, a reference to something that is gone, or a tagged
delta that cannot be read. From version 4, a commit or a `ROLLBACK TO` that adds a flaw is refused with 40001. Only new flaws count,
so damage that an earlier release left cannot stop all definitions.

`Repairs` mends that damage as the version is raised to 4, and in the first state of a restore. The rules of version 3 stay as they
were, because a log must replay to the same state in every release.
