# Connections that never logged in took every descriptor

**Found by** the model tester of the core.

**How it showed.** Under `ulimit -n 1024`, 1,100 silent connections ended a gateway.

**Cause.** A read of `/proc/stat` failed and stopped the node. That read was already gone, so the find passed, but the bounds on
connections still ignored the limit, and a flooded gateway could open no socket for up to a minute.

**Fix.** Each port keeps at most a sixteenth of the descriptors for connections without a credential, and a gateway's sessions
take at most five eighths.

**Test.** `FewDescriptorsTest`, seen to fail without the bound on logins. The find passes on real processes.

**Cost.** Below 8,000 descriptors a gateway takes fewer than 5,000 sessions.
