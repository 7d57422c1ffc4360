# Whose clock, and whose decision

## One clock stamped commits and deleted history

With `retain_history = '30 minutes'`, the leader's clock stepped an hour ahead. Within 9 s a version 100 s old was
gone. Stamps never fall, so `committed_at` then stayed an hour ahead, and a read at "a second ago" gave old data.

The simulation had stepped clocks from its first day and saw nothing, because no check knew the true time. It now has
a `Referee` that does. On the old code 14 of seeds 1 to 100 failed: 12 by a stamp in the future, 2 by history deleted
early. With the stamp check off, about one seed in twenty failed by deletion alone.

| Option | Why not |
| --- | --- |
| Ask the followers for the time at each commit | A round trip before the entry can be written |
| Let followers refuse an entry whose time is far from theirs | Raft has no such vote, and state machines must agree |
| Cap how far one entry may move the stamp | An idle weekend looks the same as a step |
| The median of the members' clocks | Undefined with one of three down, which is when it matters |
| The lower of two clocks that disagree | Our first idea. A clock that is behind then stamps commits early, and they are deleted early once it is put right |
| **Compare in the background; run on by the monotonic clock; move only as far as a majority says** | Chosen (`ClusterClock`) |

A clock that a majority confirms is read as it is, not corrected by the measured offset. Offsets are only as exact as
half a round trip, and on one machine a client's "now" must order exactly with the stamps.

A leader sees its own step at once, since its two clocks part. It then refuses commands until one round of comparison
is over, which costs one round trip once. That also covers a laptop that wakes, on which the monotonic clock is the
wrong one.

## When all clocks step together

On a local cluster they are one clock, and nothing can tell a step from a suspension. Stamps must follow. So there are
two more defences.

- Retention counts an age by the monotonic clock too (`ElapsedTime`). We first let its idea of the time catch up at
  twice the true speed. That still deleted the version above after 14 minutes of its 30.
- A read at a time is refused while the next delta's stamp lies in the future. Once the clocks reach that stamp the
  read is answered by `committed_at` again, as documented.

A clock that is already wrong at the start of every member cannot be seen. A member therefore waits out an age after
its start, at most an hour, before it truncates. A policy of years is still early by the size of such an error if
nobody notices it within the hour.

## Two supervisors

A release is safe given the holders, and dropping a holder is safe given what is released. Each compared only its own
half, so a deposed leader's decision could land after its successor's and leave one disk.

About 300 random seeds with three supervisors acting at once did not show it. It needs a move in its last step, crowded
stages and two other copies down, all within one command's flight. `TwoSupervisorsTest` scripts exactly that, and shows
both outcomes: with the check, and with the bare command as it was sent before. The random runs keep the rivals, now
with commands held up for seconds, and the referee checks after every decision that two holders have had the released
delta on disk.

We meant to let a release carry the holders that it assumed. That is 64 lists for each table, sent to every node twice
a second. One index does the same: a decision names the state that it was made from, and is refused if another
decision has run since. Commits do not move that index, so a lone supervisor is never refused.

## Seeds after the fixes

Fresh seeds from 2,000,000 on, each batch on the newest commit of its time. None failed.

| Commit | Seeds | New by then |
| --- | --- | --- |
| bd15bb1 | 1,600 | Both fixes above |
| d07daaf | 1,600 | |
| fa47bf4 | 1,600 | Detours |
| 98072d4 | 2,400 | Events, and catching up from a peer |

A seed takes about 1.3 s of one core, and the profile is still flat. Its largest single part, a tenth, is placing shards.
