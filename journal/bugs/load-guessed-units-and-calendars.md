# `load` dropped a cent sign, settled one spelling of dates by another, and misread old calendars

Four reported cases led to a pass over every place where `load` converts a value. Each had siblings, and most had one
root: a class of input was accepted whole (any currency sign, any word before a date, any Parquet value as its Java text).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `75¢` became 75.00 | Every sign of Unicode's class Sc was dropped | `Signs` lists those of whole units |
| `04.03.2027` became April, beside `11-28-2027` | A column was taken for one source | Only values that are spelt alike settle each other, for dates and for numbers |
| `1.275` became 1275 beside `1500,25` | The majority's comma decided, though that majority writes no groups | Such a number vetoes the majority |
| `before 25/01/2027` loaded, and `Sat 03/04/2027` became a Thursday | Any word was dropped as a weekday | Only weekdays are, and they must be right |
| `1.4.2027.5` became the 15th; `25-Jan-202` the year 202 | Loose patterns | Both are refused |
| `03.04.65` became 2065 | PostgreSQL's window; spreadsheets say 1965 | 50 to 69 are refused |
| `10:30 CET` in July was an hour off | People write the winter name all year | Refused where `--time-zone` shows it |
| Spark's `0001-01-01` became `0001-12-30 BC` | The footer's legacy calendar was ignored | `ParquetOrigin` refuses the days on which the calendars differ |
| An INT96 of Hive or Impala was off by a zone | All were taken for instants | Read by their writer, or refused where the readings differ |
| An hour from pandas became 3600000000 | Only Arrow's schema in the footer says that it is a duration | `ArrowTypes` refuses it |
| A double became `1.23456789E7` in text; a number became its digits in a BYTEA | Java's `toString` went to COPY | Text is written by the cast's own code, and unlike types are refused |

**Not chosen.** Rebasing legacy days would be exact for dates, but instants need the zone tables of the writer's JVM,
which the file does not hold. One rule, refusal, covers both. Refusing every year of two digits would have stopped the usual
files, whose years are near today.

**Still a guess.** In a file with commas or tabs between cells, `1.250` has a fraction unless another value shows a decimal comma.
That is how PostgreSQL writes it, and such a file is sent unread.

**Tests.** `CellReadingsTest` and `ParquetTest`.
