# `load` read a span of time as a zone, and `€ 25.000` as 25

**Found by** the second tester of the operator's tools, as siblings of [bug 27](27-cells-misread.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `25/01/2027 08:00-12:00` became 20:00 in a TIMESTAMPTZ | A dash after a time was doubted only with a blank after it | `Dates.mayBeSpan` refuses an end that is written like the start, is a later hour, or has AM, PM or `:00` seconds. After an ISO date it refuses offsets that no place has |
| `€ 25.000` became 25.00 in a comma-separated file | Only a currency after the digits cast doubt on a point | One before them does too, except `£`, and `$` in a column that keeps three decimals |

**Wrong guess.** A first test expected one `€ 0,50` to settle one `€ 1.250`. The clear values must outnumber the doubtful ones.

**Test.** `CellReadingsTest`; its 15 new refusals failed before. Both finds exit 0.

**Cost.** Some files need `--decimal`, or the year first. `2027-01-25 08:00-10:00` is a lawful ISO time with an offset, and is still read as one.
