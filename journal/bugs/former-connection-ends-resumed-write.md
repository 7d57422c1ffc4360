# The former connection could end or relabel a resumed write

**Found by** a model tester of storage.

**How it showed.** Its failed change rolled the write back, its refused `COMMIT` sealed the stage, and its new label replaced the write's.

**Cause.** The owner was checked only by the commit's own entry, which comes last.

**Fix.** The catalog refuses a former owner's claims and streams, and its gateway looks at the owner before it settles or seals anything.

**Test.** `ResumedWritesTest.nothingThatTheFormerConnectionSendsTouchesTheWrite`.

**Cost.** None.
