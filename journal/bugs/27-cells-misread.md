# `load` silently misread delimiters, thousands, times and bytes (27)

**Found by** the model tester of the connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With no header, `OSL-BGO;1250,50` became the key `OSL-BGO;1250` at 50.00 | The first delimiter that gave the right width won | Every delimiter that gives it is tried on the first rows. Unless exactly one fits, the load asks for `--delimiter` |
| `25.000 €` and `2.000-` became 25 and -2 | The guard looked only at the end of the cell | It looks anywhere, and a currency after the digits makes a point doubtful in a DECIMAL too |
| `25/01/2027 - 10:30` became midnight; `Sat,03/04/2027` and `12/1/5` escaped `--date-order` | What the loader did not recognise went to COPY as it was, and COPY guesses | The loader divides every cell into date, time and zone itself, and refuses what it cannot |
| `NULL` and `""` in a BYTEA column became bytes, unless another cell was untidy | A strict COPY took the escape format, in which any word is a value | It takes only hex, so such a file is read cell by cell |

**Wrong guess.** The trial of delimiters first took `1<tab>050127` for a number with a blank between its thousands.

**Test.** `CellReadingsTest`; 43 of its 57 cases failed before, counting those of [zones and nanoseconds](new-load-zones-and-nanoseconds.md). The four finds exit 0.

**Cost.** Some files without a header now need `--delimiter`. A file with BYTEA in the escape format is read by one thread.
