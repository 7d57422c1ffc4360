# Receipts: hash when a tag is sealed, with salts that can be forgotten

## The problem

A buyer's audit failed although the engines agreed: a month-end tag was dropped and made again unseen, and nothing stored a digest of what a delta held.
`CHECK TABLE` compares today's copies, and its sum is no proof against someone who chooses rows. Three things constrain the cure:

- The main job is bound by its cores, and one delta follows another at once. Digests may have none of its wait and a tenth of its CPU.
- An erasure must leave all other rows verified, and nothing against which a guess at the erased value can be tested.
- One digest must come from every engine, a standby, a backup and cold files.

## When to hash

| | Soon after each commit | When a tag is sealed (chosen) |
| --- | --- | --- |
| Someone with the disks changes a row after a receipt has left the cluster | Found | Found |
| The same before that | Found only if they forget to hash again, since the digests lie beside the rows | Found only if two families of engines differ |
| A bug in one engine | Found, if another engine is hashed too | Found: sealing compares two families first |
| A cluster that never seals | Pays for every delta | Pays nothing |
| Small commits, idle tables | A catalog entry for each batch of digests, and a poll | Nothing |
| Retention | Must wait for the hasher, which is then one more consumer that can fill a disk | Unchanged |
| What has to be built | A log of digests in the catalog's history, its backup and stream, a paced worker, and a rule for each recovery | One statement, and one field of a tag |
| A month-end | At once | Reads all since the last seal |

A digest proves something only once it is out of the attacker's reach, and that happens at a seal either way. So early hashing buys speed at the month-end, and little else.
Sealing daily buys the same.

**Retention** needs no new hold. By default the floor stops at the oldest tag, and a sealed tag stays, so nothing after the first seal is ever dropped. With `keep_between_tags = false`,
or before the first seal, history can go unsealed. A digest of rows that nobody has would prove nothing about the cluster. The span then begins at the floor, which its head records, and `from_delta` shows it.

## What to hash

My first plan was a digest of each delta's new rows and deletes. It fails after a truncation: a row that is still alive cannot be checked once the other rows of its delta are gone.
So each version has one leaf that counts twice, for the delta that wrote it, and for the one that ended it or else for the rows at the seal. The second is exactly what a floor leaves whole.
It costs one pass over a changed table's rows for each seal. Spans also end at each change of columns, so dropped columns and defaults are covered with no special case.

| Combining leaves | Why not |
| --- | --- |
| A sum modulo 2²⁵⁶, in any order | Open to the generalized birthday attack |
| LtHash's shape | 1,008 ns a row in an earlier trial, against 231 for salted leaves in order |
| A root for each shard | An auditor would need the sharding, and the receipt would depend on it |
| Key order over all shards (chosen) | The gateway merges the shards. Engine nodes only scan, and backups use the same code |

Rows are hashed as `COPY` text, which an auditor gets from psql. That is about a third of the gateway's work. A binary form would save most of it, but each outside check would need a parser for each type.

## Salts

| Option | Why not |
| --- | --- |
| None | A kept leaf confirms a guess at the erased value |
| Derived from one secret | So it does, for whoever has the secret |
| Random, stored with each row | 16 bytes that do not compress, in every engine, and in the main job's path. A table may also opt in to erasure after it was sealed |
| A tree of secrets, punctured at the hash of a key | 64 hashes a row, and the puncture tests guesses at the key |
| The same, punctured at a version's rank (chosen) | One hash a row, and nothing stored until an erasure. An erasure must scan for ranks, and a rank shows the row's neighbours |

The catalog keeps each change of definitions for ever, which would have kept the roots. So they are left out there, and put in as the stream is read.

A version that is added or removed moves the salts of later ones, which older deltas wrote. The chain alone would then blame too early a delta, so marks carry counts, which are compared first.
A forged key can still make it name a delta that is too early.

Marks live in the catalog's state, which every node holds. So they are bounded, and thinned beyond the bound. Exact names for millions of deltas would need a log in the catalog's history.

## No erasure, and no silent truncation

`ERASE` was never built. What the receipts had ready for it was a way to [forge one](bugs/receipt-passes-forgeries.md): a stub is younger than the receipt, so nothing vouches for it. That code is deleted.
The tree of salts stays, since every digest depends on it, and three fields keep their places in stored records. An erasure would need a second receipt, for its stubs.

A truncation is younger than the receipt too.

| Option | Verdict |
| --- | --- |
| Report `from_delta`, and succeed | What it did. A script sees only the success |
| Refuse to truncate sealed history | One seal would end retention for good, and a forger asks no rule |
| Record each truncation in the catalog, with a digest | The forger writes that record too |
| Keep each version's leaf, to check what a tag or thinned marks leave readable below the floor | 32 bytes a version for ever, and it still could not tell an honest truncation |
| **Fail, unless the auditor names the first delta that they accept** | Chosen. Each span's first delta is in the receipt, so any loss is known for certain |

With a root and the marks, a reader could test a guess at a truncated delta of few rows. So `sys.receipts` gives only the nodes above retained versions. The catalog keeps the root: a policy would otherwise
change every seal with each rise of a floor, under running verifications, and backups hold it anyway.

## What it costs

10 million versions of ten columns, the default cluster, a load average of 120 to 170 on 32 cores. CPU is of all nodes, and includes 0.3 a second that they take when idle.

| | Seconds | CPU-seconds | Of those in the gateway |
| --- | --: | --: | --: |
| Sealing, on one thread | 17.6 | 27 | 16.2 |
| With lines written on several threads, a short way for two digits, and no search for escapes in numbers; three runs | 8.1 to 9.5 | 19 to 24 | 12.6 to 14.6 |
| Loading the same rows into an empty table, until applied | | 15 to 21 | |

Those three changes were not measured apart. **The aim of 5 CPU-seconds is missed by about four times** for a cluster that seals everything, and it is zero for one that does not seal.
The hashing runs on the background threads; the engines' three scans run as a report's do. What is left, by the profile: text, then four SHA-256 calls a row, then the two scans that compare families.
