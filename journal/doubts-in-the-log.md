# Doubts about the clocks as part of the log

When most members' clocks step, reads by time are refused until the last clock follows. Each member used to work that out for itself, store it in a file and
tell the others every second. Five bugs came from the three copies disagreeing, and two more were open: a backup held no doubts, and a round was compared only with
the one before, so two clocks that moved together by under a second a round carried the stamps any distance.

## Options

| Option | Why not |
| --- | --- |
| Each delta records the least and greatest of the voters' clocks, and a read between them is refused | Never wrong while one clock is right, and the simplest. But one wrong clock then refuses most reads by time |
| Each member keeps the time at which all clocks last agreed, and the leader logs what it concludes | The state machine is still in the members, and a new leader may not have seen what it must close |
| Log each voter's offset | After a restart they cannot show which clocks moved |
| Never drop a doubt | Clocks that are put right one after another would leave a refusal for good, which the manual rules out |
| **Log how far the agreed time is from a shared monotonic one, and whether all clocks agree** | Chosen. The members keep one number, and all the reasoning is a pure function of the log |

The reading rides in every entry, about 15 bytes, so no stamp can precede its doubt. A separate entry would have needed a wait for it, which is what gave the handover on a full disk.
An idle leader logs a changed reading without a time, so that a step which nobody stamps by does not carry the stamps an hour ahead.

A monotonic clock can be the wrong one, as on a paused virtual machine. A member therefore takes the steady time from the others when a majority of them has another.

## What went wrong on the way

- A doubt first ended exactly at the unmoved time. In 52 of 60 random runs the true time lay microseconds outside it. It now reaches half a second further.
- We meant to doubt every stamp that is held above the time. A step back of all clocks by ten years would then refuse ten years of history for good. Such a stamp now only shares the doubt of the one before.
- Removing the one member with the right clock made a wrong step unanimous. A reading now counts the voters.

## Checks

`ClockDoubtsTest` moves clocks, restarts members, cuts links and changes leaders at random, among three and five members. In 2,000 seeds each, one wrong clock left no doubt, and
while one clock was right every stamp that was over 1.5 s wrong was in doubt.

## Slewing

The first version caught a drift only in the time of day. But NTP slews the monotonic clock along with it, so two machines that follow a wrong server gave exactly the readings of
one machine that runs at a wrong rate. Linux has a clock that is never slewed. Going by that alone would not do: a healthy oscillator is up to 100 parts in a million off, so three hours
with a dead member would raise a doubt. So the members follow the slewed clock if it parts by under 1 ms a second, and otherwise take the slewing for small steps. Taking out only the excess left the true time 3 s outside the doubt after 50 minutes. This is tested in simulation only, as a test must not slew its machine.

## What no code can tell

[Two cases](bugs/28-clock-steps.md) were known. The third is two clocks that are slewed by less than that, which looks like two poor oscillators that are being corrected.
