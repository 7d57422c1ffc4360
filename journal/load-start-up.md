# The loader's start-up

`load` is a new JVM for every write, so its start-up is part of the headline figure.

All figures are for eight two-line files into a five-node cluster. The 32-core machine was badly
overloaded (load average over 100), so wall times mean little and user CPU time was used to rank.

| Step | User CPU, s |
| --- | --- |
| First version: picocli, nine logins at once, default compilers | 7.7 to 9.0 |
| The same with a static class archive and AOT class linking | 5.1 to 6.3 |
| The same with an AOT cache from a recorded run instead | 4.4 to 5.5 |
| Class archive, and one login before the other eight | 3.5 to 4.0 |
| The same with only the first-tier compiler | 1.3 to 1.5 |
| The same without picocli, and with six jars on the class path | 0.8 to 0.9 |

We expected class loading to dominate. The compilers mattered more. The likely cause, not profiled, is
nine threads running SCRAM's 4,096 rounds in profiling code at once. The first-tier compiler still has
the CRC instructions that the fingerprint uses. It lacks those for AES, and zstd is Java code, so the
launcher keeps both compilers for TLS and zstd.

picocli's 130 classes are of a bytecode version too old for the archive, and a class-loading log showed
0.45 s of a 1 s run passing before the loader began. So `load` reads its four options itself.

The AOT cache was not taken: recording prints a line on standard output, whose last line must be
`delta N`. A class list is silent, so the first load of a build writes one and the archive is made after it.

Fewer SCRAM rounds would be safe for a generated password, but RFC 7677 asks for at least 4,096, and
clients may insist on it. That was not tried.

## Second round: a client of our own

Later the whole delta was to take 1.5 s, and 0.6 s of it still passed before the first COPY. The same eight
files, into two gateways. The first two rows were measured at a load average of 10 and the rest at about 100,
so only the CPU time compares.

| Step | User CPU, s | Wall, s |
| --- | --- | --- |
| As above | 0.65 to 0.8 | 0.55 to 0.7 |
| pgJDBC with an AOT cache | 0.8 to 0.85 | 0.57 to 0.63 |
| Our own client, an AOT cache, the password stretched once for each salt | 0.85 to 1.1 | |
| The same with only the first-tier compiler | 0.6 to 0.75 | |
| The same without `javax.crypto.Mac`, record `equals`, type switches and provider searches | 0.26 to 0.31 | 0.46 to 0.52 |

A better cache did nothing for pgJDBC, which stretches the password for each of nine connections and has no
way to share the result. Our own client alone did little either, against our guess. A log of class
initialisation showed why: `Mac.getInstance` loads every security provider (60 ms), `SocketChannel.open`
searches every jar (35 ms), and each record's `equals` and each type switch spins classes that the cache does
not hold. So `Hmac` was then forty lines over the JDK's SHA-256, tested against the library. In the last row's log the
first chunk was read 0.31 s after the JVM began, on the overloaded machine. It was not timed on an idle one.

The cache is now recorded by `Rehearsal`, a load into a stand-in gateway, in the background after a build. That
also ends the objection above, since the recording's output goes to a log.

The streams used to begin one after another, each a catalog entry, so that a later file was a later COPY. A
stated rank would have needed a new order key in the catalog and in every chunk. Instead they all begin at once,
the gateway reports the order that each got, and the files are dealt out by it.

## Back to the library's HMAC

Cryptography should come from a well-kept library, so the login now uses the SCRAM library and `Hmac` is gone.
A program that only stretches a password (4,096 rounds, with an ahead-of-time cache and the first-tier compiler, five
runs on the overloaded machine) took 0.06 to 0.12 s of user CPU with `Hmac` and 0.14 to 0.20 s with the library. The
cache does not hide the difference, about 0.07 s for each load. A whole load was not measured again.

## Third round: what the main thread waits for

Marks in the gateways' logs showed a delta's first COPY at about 0.5 s of 1.4 to its acknowledgement, on a slow host, where we did not check that the cache had been
recorded. On a quicker one a whole load of 50 rows took 0.27 s. After the last byte, draining,
sealing and committing took 0.05 to 0.15 s unless the disk was saturated. So the start was the larger serial part.

These are means of five wall-clock profiles of the main thread, on four cores of a busy machine.

| Step | Before, ms | After | Change |
| --- | --: | --: | --- |
| Loading security providers, and the first login | 36 + 82 | 10 + 50 | They load beside the connection. A record's first `hashCode`, 22 ms, is avoided |
| The first `equals` of a record, for the table's types | 13 | 0 | Done meanwhile on another thread |
| Sharing the write | 18 | 5 to 19 | Asked for before the files' heads are read |
| Reading `--dir` | 8 | Under 3 | The cache is now recorded with that option |

Each gateway had its own salt for the administrator, so a loader stretched the password once for each: 64 times on 64 machines. They now share one.
Smaller heaps and turning off container support did nothing for the JVM's own 75 ms. In a checkout, looking for changed sources takes another 13 ms.
Keeping the stretched password in the cluster's folder would save perhaps 25 ms, and was not done: it is one more secret.

## Recording against a real cluster

The cache was recorded by a load into a stand-in that gave every query the same one-column answer. A fix made the loader ask for three columns, the
recording failed on every build after it, and nothing noticed, since a load without the cache is only slower.

| Option | Verdict |
| --- | --- |
| Teach the stand-in the new query | It would break again at the next one, and it spoke no TLS |
| Record the user's first real load | That load is slower, and one that fails early leaves a poor cache for good |
| Load into the scratch cluster that nodes already rehearse on, under TLS | Chosen. It answers whatever the loader asks. `LoadRehearsalTest` runs it |

## Under TLS, across a fast link

The main job's gigabyte needs 0.89 s on a link of 10 Gbit/s. A new loader on six cores had sent it after 2.6 s, and after 2.1 s as text.
A profile of the text showed 2.1 of 7 CPU-seconds in the optimizing compiler, and 1.0 in `write`.

- Only that compiler uses the processor's AES. Its two threads spent 0.3 to 0.7 s on each of an elliptic-curve step, SCRAM's loop and the record layer, while the cipher waited its turn.
- `Channels.newChannel` cut the text into records of 8 kB, and each was a system call.
- The first handshake stood for 0.1 s while the JDK filled its table for P-256, after 0.1 s of other set-up.

The gateways here were a stand-in that logs in and discards, behind `tc tbf` between two network namespaces. So the figures end where the last byte has left.
The machine's load average was 30 to 160, and its host had taken 7% of its time since it booted. Medians of five, alternately:

| | Logged in, ms | All sent, ms (range) | User + system, s |
| --- | --: | --- | --- |
| Before | 551 | 2,834 (2,357 to 4,021), mostly packed | 11.5 + 1.6 |
| Before, with `--pack never` | 533 | 1,873 (1,599 to 2,722) | 5.6 + 1.8 |
| Now | 388 | 1,363 (1,322 to 1,541) | 2.1 + 1.2 |
| Now, without `compile-commands` | 380 | 1,556 (1,438 to 1,591) | 4.2 + 1.2 |
| Now, but replaying the cache's method profiles | 457 | 1,446 (1,360 to 1,557) | 2.6 + 1.2 |

In a calmer minute six runs took 1,161 to 1,237 ms. The link is full from the first piece on, so what is left is the start.
Without TLS on one host the time is unchanged. Single steps, from two or three runs each:

| Step | Gain by itself | Kept |
| --- | --- | --- |
| The optimizing compiler gets only the cipher's inner methods | 2.7 CPU-seconds, 0.2 s | Yes |
| Those are compiled after a hundredth of the usual calls | 0.2 to 0.4 CPU-seconds more | Yes |
| `TlsWarmUp`, together with half the streams logging in later | 50 ms of the login | Yes |
| `RecordBatches`: records of 16 kB, written 256 kB at a time | 0.7 CPU-seconds. A probe on one connection then passes in 30 ms, where it took 150 or failed | Yes |
| Lower thresholds for SHA-256 and P-256, more compiler threads, earlier first-tier loops, or no P-256 key share | None, in eleven runs each | No |
| Recording the cache from a load that packs, and replaying its profiles | None: 2.2 to 2.6 s packed, against 2.1 to 2.2 without the replay | The recording, for its classes |
| The first tier alone for the parser too | Packing took 5.6 s and 26 CPU-seconds | No |

A file of compiler directives says "not this compiler" outright, and worked as well. But the JVM announces it on standard output, and the only switch against that also hides why a JVM could not start.
So a node limit of 1 does it. `--watch` lives long enough to optimize everything, and gets no such commands.

A native TLS library was not tried. The cipher is now 0.25 of 3.1 CPU-seconds, so it could only shorten the handshake, and it must be unpacked and loaded first.
Resuming sessions was not tried either: the first nine handshakes run at once, and a resumed one checks no certificate.

## A race in the order of providers

Once a load failed with "TLS SSLContext not available". We suspected the cache, wrongly. A thread moved SunJCE up the list of security providers, one property at a time, and between the last two the list lacked SunJSSE.
The JDK reads the list once, and the threads that warm TLS up could read it just then. The main thread now reorders it before it starts any other.
