# Replacing a lost or slow leader quickly

When the leader's machine was lost, a small commit waited up to 1.4 s and a read 0.5 s. Ratis looks for its leader once in 350 to 600 ms, so it notices after one to two of those, and the nodes then sat out a poll of 700 ms.
A leader that ran a third of the time kept the lead, and commits were eight times slower.

| Option | Result |
| --- | --- |
| Shorter timeouts in Ratis | Not tried. A slow sync would depose leaders, and two followers that time out together split the vote |
| Stand as soon as the leader's port refuses | Does nothing for a frozen machine, and one follower with a broken link would depose a good leader |
| **Followers ask for a pulse, and the best log of a majority that miss it stands** | Chosen. The pulse needs no disk, and the agreement does the pre-vote's work and picks one candidate |
| Followers compare the leader's answers with each other's, to find it slow | A leader is always the busiest, so an overloaded cluster would pass the lead round |
| **Each member measures how late a sleeping thread wakes** | Chosen. That follows the machine, and not the role |

## Figures

Three members, a gateway and two engine nodes, with one client that reads a row and one that writes it without a pause. Old and new ran side by side, at a load average of 120 to 170 on 32 cores. The longest wait in each of three runs, in seconds:

| The leader is | Read, before | After | Commit, before | After |
| --- | --- | --- | --- | --- |
| Killed | 0.75, 0.66, 0.75 | 0.12, 0.10, 0.20 | 0.80, 0.74, 0.81 | 0.71, 0.33, 0.21 |
| Frozen | 1.04, 0.67, 0.73 | 0.25, 0.08, 0.06 | 1.18, 0.75, 0.69 | 0.47, 0.58, 0.57 |

The election and the new leader's word to the nodes were not timed apart. Only the member's process was struck, not a whole machine.

In `torture --case slow-leader`, at a load average near 250, a leader that ran 100 ms in 300 was replaced after 9.0 s, and one that ran 15 ms in 45 after 3.5 s. With all three members slowed alike the lead did not change in 24 s.

## What failed

- The first rule handed over only to members whose worst half second was three times as good. On crowded cores there is always one bad half second, which cost five of those 9 s. It now takes their mean, and twice as good. That was not timed again.
- At first any silence that outlasted the patience counted as a false alarm, and was remembered for minutes. A cluster's start has several, and a frozen leader then cost commits 1.1 to 1.4 s. Now only one that cost an election counts.

Patience still grows with the silences that a follower sees, so on overloaded machines a frozen leader costs what it did before. That is meant.
