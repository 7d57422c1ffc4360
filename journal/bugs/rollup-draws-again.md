# The total of a random sample was not the sum of its groups

A model tester of SQL found it, with `WHERE random() < 0.1 GROUP BY ROLLUP (...)`.

Each grouping set ran the input again. If the input, a key or an aggregate has a volatile call, those are now [computed once and kept](../volatile-calls.md) for all the sets, in memory or in scratch files.

Test: `types/volatile.sql`.
