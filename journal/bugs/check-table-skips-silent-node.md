# CHECK TABLE passed a wrong materialized view while its node was paused

**Found by** a model tester of real servers.

**Cause.** A node that failed, was silent or was marked down counted as having no wrong summary. So did one whose copy was behind.

**Fix.** Every holder is asked until it has checked, and the statement gets 55000 with its name after `max_wait`.

**Test.** `SummaryCheckTest`. `MaterializedViewsTest` no longer repeats its check.

**Cost.** CHECK TABLE of a table with a materialized view needs every holder.
