# Tarantool synced nothing after a clean restart

**Found by** a model tester of real servers. A power cut then lost acknowledged rows of a table that was only in Tarantool.

**Cause.** Under `wal_mode = 'fsync'`, version 2.6 gives `O_SYNC` only to a log that it creates. A clean stop leaves an empty log, which the next start opens without it.

**Fix.** `store.lua` syncs every log that is there at its first write, and the newest of those after each later one, until a snapshot has replaced it. Forcing a snapshot would also begin a new log, but writes all the server's data.

**Cost.** One more `fdatasync` a write while that log exists.

**Test.** `TarantoolContractTest.whatAServerConfirmsAfterACleanRestartIsOnItsDisk`.
