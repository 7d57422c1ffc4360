# A default lost its fraction of a second for good

A column of `timestamptz(0)` had a default of `04:05:14.322189`. After `ALTER TYPE timestamptz`, new rows got `04:05:14`, where PostgreSQL gives them the fraction.
The comparison with PostgreSQL found it, with the seed 487069820.

A constant default was stored as a value of its column, and so already rounded. It is now kept with all its digits, and rounded wherever it is read as that column's type.
Defaults that were stored earlier stay as they are. `types/evolution.sql` has the case.
