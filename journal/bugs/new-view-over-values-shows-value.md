# A view over VALUES or generate_series showed a hidden value in its error

**Found by** the model tester of the clients.

**How it showed.** A view of `VALUES ('payroll', (SELECT sum(pay::int) FROM staff))` gave a reader with no right on the table a malformed salary in 22P02.
`s::regclass` and `current_setting(s)` in a view's select list quoted `s` too.

**Cause.** Every leaf of a plan passed for one that cannot fail, and so got no barrier. And the barrier hid only the text of errors about data.

**Fix.** A leaf's own expressions count. The barrier also hides the text of 0A000, and of errors about names.

**Test.** Four more cases of `ViewsTest.norDoesAnErrorInItsSelectList`, which was seen to fail as a whole. The find passes on real processes.

**Cost.** Only a view's owner can read those errors.
