# The version rises by itself

**Problem.** Many fixes are rules of a version, and a cluster kept the old rules until someone ran `cluster upgrade`. Nothing said that the step was due.
At version 3 a resumed write turned 150 into 110. No numbers were measured for this decision.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When | An hour after the last node has the release | At once: no way back. A day: the old rules' bugs stay for a day |
| Who counts | Every member, in memory; the longest count wins | The leader alone: each election starts it again. The catalog: the older format has no field for it |
| The hold | A key of `cluster.yaml`, read at each question; any voter's holds | The leader's file alone: an election would lift it. A node that reports an older release: `status` could not tell that from one that has it |
| A node that is down | It waits | Rising: a node is down just while it is being taken back |
| Standbys | Each tells its primary that it is ahead, and the primary waits for all | Never rising with a standby: those clusters would keep the bugs. Rising anyway: the standby stops following |
| Unsafe work at version 3 | `resume_write()` and drawn keys in a shared write are refused | Refusing definitions in transactions: the rise repairs what they break |

**Enums with one id.** The entry that raises the version cannot renumber them: it takes no delta, so a standby would not hear of the new columns, and a write may hold the table.
Refusing the rise would leave clusters of version 4 wrong. So from version 5 the leader submits an ordinary definition for each twin until none is left.
That also covers a promoted standby and a restored cluster.

**Old faults before the rise.**

| Fault | Now |
| --- | --- |
| Version 3 shows a commit that only one zone has | The gateway refuses commits, but only where one zone's members are a majority. Holding back every read until a second zone has the entry would be version 4's design again |
| Two enums share their labels in `pg_enum` | That view, and a look-up of the shared oid, are refused until they are apart |
| A rename races a `regclass` string | The definition is refused, unless the string is kept by id. Version 4 has no lock for a name that exists |
| A narrow sequence repeats just after a recovery | [The counters move first](sequence-pace.md) |
| ClickHouse's deltas are unsigned | The signature follows the layout under its checksum, where the readers of formats 3 and 4 stop short of it |

**Left.** A read of a delta from before the renumbering has the right values, under the twin's type number. That column is then of another type than today's, so comparing the two needs a cast to text.
A new id in the columns of past deltas would avoid that, but a standby's stream cannot change those.
