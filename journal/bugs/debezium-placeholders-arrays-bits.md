# Placeholders, arrays of two dimensions and bits were stored as sent

**Cause.** The placeholder was looked for after a value had been turned into its column's text, so an hstore or an array that went to JSON hid it. Debezium sends NULLs or Java's names for the rows of a nested array, and bits as a number.

**Fix.** The placeholder is looked for in what was sent. An array with no values is refused, and so are bits whose leading zeros are not certain. A decimal key is hashed by its value, so a change of its schema no longer parts a row's events.

**Tests.** `DebeziumTest`.
