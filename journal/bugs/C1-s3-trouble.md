# Ordinary trouble with S3 ended a backup

**Found by** a model tester: a second of 503, a cut reply, a session token, Object Lock, a stalled PUT, a wrong region, `:443`, a private authority.

**Already right** when it was looked at again; [the work on S3](../s3-trouble.md) has the causes and cures. `S3TroubleTest` has a case for each of them. It was not run against the released code.
