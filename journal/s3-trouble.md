# When an S3 server is in trouble

The client library signed well, but tried three times within 300 ms, and only for some statuses. It read the body
outside its retries, and `HttpURLConnection` has no limit on the time to write. So one second of 503, a 504 or a cut reply
ended a backup, and a PUT to a stalled server never ended.

The library now only signs. The JDK's `HttpClient` carries the requests, and one loop in `S3Store` retries them.

| Question | Chosen | Why not the other |
| --- | --- | --- |
| When has a request stalled? | When no byte has moved for 10 s | A limit on the whole would fail 12 MB files that share a slow uplink |
| How long to retry? | 2 s on a node, five minutes in a backup | A node has peers that can answer instead; a backup has none |
| Which checksum? | `Content-MD5` | The `x-amz-checksum` headers are newer than some servers |
| Resume a failed backup? | [On request](backup.md#resuming) | Unasked, a nightly job would be handed an old delta |

`S3TroubleTest` scripts each reply. Object Lock and temporary keys are checked only as far as the headers that they need.

## Patience longer than the caller's

With the server gone, `ColdBucketTest` hung in two runs of three. A node retried for 2 s, and its last pause overshot to 3.2 s, while
the gateway gave a lookup 2 s. So the gateway only ever saw a silent node, waited out `max_wait`, and said 55000 for 58030. The run
that passed had probably asked nodes that had never reached the server, which give up at once. A node now retries for 1.2 s, and no pause outlasts that.
