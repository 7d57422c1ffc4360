# High shards were empty after a restart

A table of 256 shards lost shards 100 and up when all its engine nodes restarted. Their copies came back at delta 0, and each waited to be rebuilt from the others.
No release had this.

`FolderEngine` found its copies by a pattern that allowed a shard two digits. `Claims`, for engines in real servers, allowed it up to 69. Neither named the constant 64,
and the tests of other counts never restarted a node. A trial of the standby did.

Both now take any number. The engine contract stores shard 1,023 through a power loss, in all eight engines, and `ManyShardsTest` kills every node of a cluster with 1,024.
