# The console, metrics and readiness

## Where the console gets its data

It must show a user no more than SQL would, and rights were being written at the same time. Three ways were weighed,
and only the last was built.

- Read the catalog's state and filter it. That is a second copy of every rule about rights.
- Drive a session inside the gateway. The rules are shared, but login, limits and ending a dropped user's session are not.
- Connect to the gateway's own SQL port with the password that was typed. The console then holds no rule at all.

The price is a connection for each person signed in. Two things had no view. Latency and load rate became
`sys.traffic`, which also makes the plots those of the whole cluster and gives a new page its last five minutes.
`sys.deltas` reads the whole history for `ORDER BY delta DESC LIMIT n`, so `sys.recent_deltas` was added; passing a
range of deltas down to the view would be better, and would make it needless.

Sixty tables are about 15,000 rows of `sys.shards`. Grouped with `string_agg` they are a few hundred. The gateway
still builds all 15,000 for each look, so a page rests at least as long as its last answer took.

The session's token is kept by the page and sent as a header. A cookie would go to every port of the same host.

## Seeing a crash

A dead node reports nothing, so `sys.shards` says only `down`, and the demo's "stopped halfway" would be 64 equal red marks.
The page remembers each copy's last state and draws those that were behind hollow. It looks twice a second, so the
count is that of its last look and can be some shards short of the truth.

Looking at the first screenshots changed three things. One slow second flattened the latency plot, which is now
logarithmic. Hot history was orange, and read as the amber of lag. A red line lay along zero when nothing was down.

## Metrics

A point read adds to two `LongAdder`s of our own, and the Prometheus library is used only to write a scrape and for the
JVM's metrics. So it is not loaded until the first scrape, and the same buckets give `sys.traffic` its quantiles.
A starting engine node loaded 4,153 classes with its HTTP port and 4,145 without, and had one more thread.
Metrics, `/ready` and the log's warnings come from one checkup, so they cannot disagree.

"Ready once every copy is current" would flap under any steady writer. An engine node is therefore unready only for a
delta from before its start, or one over 30 s old.

At first every node checked its link to the catalog by proving the latest delta. Reading `FreshReads` showed that this
retries every 10 ms while it fails, so 256 nodes would have crowded a catalog just when it was slow. Engine nodes now ping one member.

The example alerts were loaded into Prometheus 2.34, which scraped a cluster with one node killed and one held to 50 rows
a second. All 13 rules evaluated, the one for the dead node fired, and the one for the unready node was pending.

## The browser in tests

conda-forge's Firefox does not bring GTK and would not start, so the tests also install `gtk3` and `alsa-lib` and
put them on its library path. Its updates and telemetry are off, and so is its DNS, for whatever that list misses.
