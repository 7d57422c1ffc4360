# A view that named an enum's label could not be read at deltas from before that label

**Found by** a model tester of history, as a lead.

**How it showed.** After `ADD VALUE 'b'`, a view with `WHERE m <> 'b'` got 22P02 at every earlier tag.

**Cause.** A quoted string takes the type of the column beside it, and that column had the labels of the delta that was read.

**Fix.** Inside a view, such a column has the labels that the view's writer saw. An enum only gains labels and never reorders them, so no value changes its place.

**Test.** `NewerLabelsTest`. Its first case had been expected to fail, and did.

**Cost.** None.
