# A byte-order mark entered a key under `--encoding latin1`

**Found by** a model tester, as a lead. With `--no-header`, a file that began with the mark of UTF-8 was loaded with three more letters in its first key.

**Cause.** Only the character U+FEFF was looked for, and Latin-1 reads its bytes as letters.

**Fix.** A line whose text begins with those bytes is refused, unless `--as-written` is given. Dropping them would be wrong, since the rest is probably UTF-8 too.

**Test.** `CsvTest.theByteOrderMarkOfUtf8IsRefusedUnderAnotherEncoding`, seen to fail first. **Rerun.** Refused by a real `load`. **Cost.** None.
