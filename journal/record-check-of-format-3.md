# The record check that stuck

The last check of format 3's late work stuck after 13 of 30 minutes. Its partial record had hundreds of mismatched reads, and one acknowledged write without a delta. That record is lost, so neither can be explained for certain.

A model tester checked the same code again, with 900 s of faults and the seed 90210731, on a machine whose load average was 90 to 230.

| Commits | Reads | More reads of hot keys | Faults | Wrong reads, lost writes |
| --: | --: | --: | --: | --: |
| 7,142 | 61,637 | 178,076 | 53 | 0 |

- **The mismatches** are probably the record's. In another run a client failed to log one write, and that alone gave 382 false mismatches.
- **Why it stuck** is not known. No later run did. It had run beside the whole test suite.
- **One rule broke**, once in 82 tries. A read `FOR SYSTEM_TIME ALL` got 72000 while a `TRUNCATE HISTORY` passed its start. It is a refusal and not a wrong answer, and three attempts did not repeat it.

Testers found four bugs that the late work had brought: [a rule that ran on old entries](bugs/old-truncation-replayed-by-new-rule.md), a truncation that the stream of deltas left out,
a standby that was emptied for a snapshot that it could not restore, and a cancelled definition that ran again.
