# A receipt verified though queries gave other answers

**Found by** reading the verifier as a forger would: what does a query go by, that no digest covers?

| Forgery | What a query then gave | Fix |
| --- | --- | --- |
| A value in another stored form with the same text: a `CHAR` with its blanks, a boolean of 2, a `REAL` that no float holds, a negative `TIME`, spare bytes in a UUID, an interval, a decimal or a key, another mark in an array | The same row, but a filter or a lookup missed it, or a sum changed | `StoredForms` parses the text again for the types that do not print every bit. A line that does not give its bytes back gets one more byte |
| A version in another shard | Scans found it, and lookups did not | `Evidence.ofShard` |
| A version in a file that is listed for other deltas | A scan of the whole span found it, and a read of the tag did not | The tag's delta is also read by itself, and compared. That reads its rows a second time |
| In the catalog, another default of an added column, or two columns' ids exchanged, for some deltas within a span | Other values at those deltas | `readAlike` compares the ids in order, and the defaults |
| The same at a truncated table's oldest delta | Other values at `from_delta` | That delta counts only under the span's columns |
| In the catalog, a second table with the sealed name, or an older span that points at a clean copy | The forged table's rows | `Verifier.requireNoStandIn` |

`sys.receipts` also gave a table's salts to a user with `SELECT` on it but no `USAGE` of its schema, who could then test guesses at its rows.

**Not taken.** Refusing to seal a value in another form: if a bug ever stored one, its table could never be sealed. Hashing the stored bytes: no outside check could follow that.

**Two more, for whoever can rewrite the catalog.** Both showed only in a column of a successful answer.

| Forgery | Fix |
| --- | --- |
| A changed row with a stub, as if an erasure had left it | [Stubs are gone](../receipts.md#no-erasure-and-no-silent-truncation) |
| Changed history under a raised floor, or in a span without its salts | It fails, unless the auditor names the first delta that they accept |

`receipt.py` also took a salt of any length, so the first digits of a version's `sys_from` could have been moved into it.

**Still open.** The order of an enum's labels is in no digest. Indexes, summaries and files' statistics are not read, and of the deltas within a span only the tag's and the snapshots' are read by themselves.

**Tests.** `VersionLinesTest`, `VerifierTest`, and the simulation's `SealedTagsTest`.
