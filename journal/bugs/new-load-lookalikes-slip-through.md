# Five doubtful files that `load` took

**Found by** the model tester of clients and connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Keys such as `340123456789012000` loaded, and rows merged, if the key was not the table's first column | Only that column was looked at | Every column but a DOUBLE is |
| `,Subtotal,3` in the middle of a plain file loaded | A first column that is not text was trusted to refuse the label, but its cell was empty | It is sent with `FORCE_NOT_NULL`, so such a file is read cell by cell |
| Parquet doubles past 2^53 merged in a DECIMAL or TEXT key | Only integer columns refused them | Those refuse them too |
| The Parquet string `3.40123E+17` loaded | The check was made only for CSV | It is made for both |
| `1,5` in a CSV file and `1.250` in a Parquet string passed in one load, as did two orders of dates | Each Parquet column had a notation of its own | They share the load's |

**Not taken.** Watching every line of every plain file, which would slow the usual load, whose first column is its key.

**Tests.** `OneReadingTest.roundedNumbersAreSeenInAColumnThatIsNotTheTablesFirst`, a row of `CellReadingsTest`, and `ParquetTest.aNumberThatHasLostDigitsIsRefused` and
`itsStringsMustBeWrittenAsTheLoadsOtherFilesAre`, all seen to fail first. **Rerun.** The find exits 0.

**Cost.** A file with NULL in a first column that is not text is read cell by cell, by one thread, unless `--as-written` is given.
