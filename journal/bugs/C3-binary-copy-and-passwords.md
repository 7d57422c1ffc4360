# Binary COPY TO failed row by row, and some passwords never logged in

**Found by** model testers of the clients.

**How it showed.** psycopg 3 could not read a binary `COPY TO` by rows. Passwords with U+200B, U+1D2C or U+32FF were accepted and
never logged in.

**Cause.** The header went in a message of its own, and clients prepare those characters differently.

**Fix.** Both were already right in format 2: the header is joined to the first row, and such a password is refused.

**Test.** `psycopg_client.py` in `ClientsTest` reads a binary COPY, and `UsersTest` tries the three characters. Neither was run on
the old code.

**Cost.** Such a password cannot be set.
