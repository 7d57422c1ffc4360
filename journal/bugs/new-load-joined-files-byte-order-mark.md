# A byte-order mark in the middle of a file entered a key

**Found by** the model tester of clients and connectors, as a lead.

**How it showed.** Two files without headers, each with a byte-order mark, were joined with `cat`. The second's first key, of text, was stored with an invisible U+FEFF before it.

**Cause.** Only a file's first mark was dropped, and those before numbers and dates.

**Fix.** A line whose first cell is unquoted text and begins with a mark is refused, unless `--as-written` is given. It is not dropped, since an export may hold such a value.

**Test.** Two rows of `CellReadingsTest`, seen to fail first. **Rerun.** A real load is refused with the line. **Cost.** None.
