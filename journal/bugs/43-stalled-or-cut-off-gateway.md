# One stalled or cut-off gateway failed loads, and hung `--replace` and `export` (43, D7)

**Found by** the model testers of the connectors and their open leads; D7 on 64 machines.

**Cause.** Reads of a table had no time limit, since they may rightly wait long. A 55000 was never retried, and a retry would have
spread its streams over the same gateway again. `export` never retried at all.

**Fix.** When a job's connections to a gateway stand still, `Pulse` asks that gateway for one byte on a new connection, and cuts them after 10 s
without one. That also covers a vanished machine while data is unacknowledged, when TCP's keepalive does not run. A gateway that stalled or
gave 55000 comes last from then on. Before a retry all are asked for the latest delta, so that several bad ones cost one try, and a 55000 is
retried only if one without blame answers. `export` begins a file again at the same delta. It cannot take rows back from a pipe, so there it
chooses its gateways first, and fails if one fails later.

**Test.** `LoadingTest.aLoadGoesRoundAFaultyGateway` and `anExportGoesRoundAFaultyGateway`; all six cases failed first. The three finds exit 0.

**Cost.** A load that meets a cut-off gateway still waits 30 to 60 s for its error. With no engines to be had, a load fails after one `max_wait` for each
gateway, up to five. An export to a pipe logs in once more at each gateway.
