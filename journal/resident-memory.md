# What a node takes beside its heap

`memory_mb` is the heap and the memory engine's rows, so it cannot be a container's limit. We measured the rest and built a bound,
which **is not in this release**: it had not been through the fault test or the comparison with PostgreSQL.

Peak resident MB, one run each of `bench` with 1.5 million rows and two deltas, on four busy cores with `-XX:ActiveProcessorCount=32`:

| `memory_mb` = 500 | Gateway | Row | Column | Analytic | Memory | Catalog |
| --- | --- | --- | --- | --- | --- | --- |
| As it is | 926 | 778 | 763 | 770 | 644 | 381 |
| With the options below | 653 | 576 | 622 | 604 | 477 | 273 |
| With those, and a heap of 245 | 445 | 393 | 392 | 404 | 384 | 215 |

We had expected classes, code and stacks to be the excess. The JVM accounted for only about 110 of an engine node's 330 MB; we take the rest to
be freed memory that malloc kept. A gateway also had 121 MB of pooled network buffers. These options, tried only together, halve it all, and can go in
`ISOCHRON_JAVA_OPTS` today:

```
-XX:TrimNativeHeapInterval=1000 -XX:CICompilerCount=3 -Dio.netty.allocator.numDirectArenas=2 -Dio.netty.allocator.numHeapArenas=2
```

The bound sets aside 220 MB and an eighth of the rest, so its least value is 450. At 1,500 the largest node, a gateway, reached 1,139 MB in a first load
of 2 million rows. No larger size was run.

It is an allowance, and one case passes it. Under `LimitsTest` a gateway with a heap of 256 MB reached 601, where the bound allows 513. We suspect
network buffers. A lower `MaxDirectMemorySize` would only end the node sooner; they need to count against the clients' budget first.
