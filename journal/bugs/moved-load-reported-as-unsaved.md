# A load whose write had moved could be reported as unsaved, or start over for nothing

**Found by** reading, and then shown with scripted gateways.

**How it showed.** With a second gateway in trouble, in three ways.

- The catalog tells a write's owners apart by their gateways alone. If a write leaves a gateway and comes back, that gateway's earlier commit entry can still arrive and win. The present connection then hears 42501, and `load` ended with the code that says that nothing was saved.
- A gateway refuses to take a write back while its own COMMIT of it is still running, and one may fail as it takes over. In both cases the loader closed the connection that still had the write.
- A commit that slows its gateway moved from one to the next for ever.

**Fix.** Once any other gateway has been asked to take the write, 42501 counts as a lost connection, so the label decides. A takeover that fails for its own gateway's sake goes on to the next gateway, or leaves the write where it is. Slowness restarts a piece of work only once for each gateway.

**Test.** `OwnerTest`, seen to fail first.
