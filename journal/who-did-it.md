# Who did it

**Problem.** In a buyer's trial the superuser `boss` ran `SET ROLE clerk; UPDATE ...`, and `sys.deltas` named the clerk alone. A failed login left no trace. A tag was moved, and only a superuser could see that.

## Where the login is kept

| Option | Why not, or why |
| --- | --- |
| Sent with the commit | Whoever joined a shared write would be missed, and after `resume_write()` so would its opener |
| The logins that an open write already has | Those exist only under a role, to end the write when the role is lost, and have no address |
| **Sent with each open, join and takeover, and kept in the open write** | Chosen. The commit copies the list to the delta and its events, so a standby and a backup get it with the records that they already carry |

A write that began before version 5 names nobody, even if it is joined later: whoever joined would pass for its only author.

## Which events an auditor sees

Events name their objects, and names pass to other tables. So an event now holds the ids of its tables. Names still serve for older events, and for a table
that one transaction both made and rebuilt, whose first id leaves nothing behind.

## Failed logins

Events are kept for ever, and anyone who can reach a gateway can fail to log in.

| Option | A flood of 51 attempts a second, for an hour |
| --- | --- |
| An event for each | 183,600 events and entries |
| Drop those over a rate | Few events, but made-up names hide an attack on a real user |
| **Ration the events, and count what waits** | Under 460 events. Every attempt is counted, and those on a real user under that name (`FailedLoginsTest`) |

They travel in `Command.Tick`. A command of their own came first, and did not compile: the frozen rules of format 4 switch over every command.
