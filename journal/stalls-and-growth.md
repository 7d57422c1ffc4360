# Stalls, growth and a lost machine

Three questions were left by [the run on 64 machines](sixty-four-machines.md), and one machine cannot answer them.

1. Where do the stalls of 1 to 4 s come from? They never appear over loopback.
2. Do reads and deltas grow with the machines? Processes on one machine share its cores.
3. Does the peak hold while a machine loses power?

The smallest cluster that can tell has 4 and then 12 servers of 8 cores, with three small machines for the catalog, and clients.
A bare TCP echo runs between all of them meanwhile, so that a stall of the network can be told from one of ours.

A second run, on 12 servers, is to tell whether fixed heaps end the stalls that the first found inside the nodes, and whether
writes keep their time once their streams share out the rows as they go.
