# Four of five members started without an acknowledged delta

**Found by** a model tester of the start gate. A delta was on three members. Two came back with older disks, and the third booted late. The rest used its number again, and overwrote the only log that had it.

**Cause.** The gate took at most one disk to be old. Nothing that the four have can show that.

**Fix.** A member with no leader waits for every other again. The old way is the switch `start_with_member_absent`. With it, a member keeps a snapshot that the others' log does not continue, and warns when it gives up later entries.

**Test.** `ForgottenDeltasTest`.

**Cost.** With no leader and one of five members gone, nothing commits until it returns or `cluster recover` is run.
