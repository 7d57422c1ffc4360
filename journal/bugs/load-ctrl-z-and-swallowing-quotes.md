# `load` stored a Ctrl-Z, and let a quote swallow rows

**Cause.** A last line of Ctrl-Z or blanks counted as a padded number, so the file's text was trimmed. Straight after text, the Ctrl-Z was stored.
Between tabs, a cell that began with a quote ran on to a later cell that ended in one, which is valid CSV.

**Fix.** A Ctrl-Z at the end is dropped, and blank rows say nothing of padding. Between tabs or bars, a quoted cell that could be further rows is refused until `--quotes` says what it is.

**Test.** `AnyRowTest`.
