# Ways for the suite to fail without a cause, or to hide one

**Found by** the model tester who read the test suite. None had been seen to fail a run.

| What could happen | Fix |
| --- | --- |
| Two modules picked the same port for a PostgreSQL, Valkey or S3 server, since a port was free for the seconds between its choice and its use | `ServerPort` holds a second port for the server's whole life |
| A new release of a downloaded program changed a test, or one failed download failed it | `Tools` names each version, and tries three times |
| A server's files were copied before it had stopped | `RealServer.pause` waits until each process has |
| A failure showed only a path, or 55000 | The message has the seed, the broken rule and the end of each node's log |
| A read of a socket outlasted its test's timeout | The tests' connections time out |
| `torture --case stalls` passed over its limits | It fails |
| The real engines' comparison passed if every query was refused | It fails from a tenth |
| The statement fuzzer looked for a halted node only after an error | It looks after each statement |

`aPlantedBugIsCaught` takes any broken rule as the catch, and stays so: the same 200 seeds must pass without the plant.
`NettyNetworkTest` binds a port again a moment after closing it, which also stays: Linux hands outgoing connections ports of the other parity first.

One did fail a run of CI. A new case of `ValkeyContractTest` filled the server that the contract's other cases use at the same time, and one of them was refused for want of memory.
It had passed when run by its author. It now fills a server of its own. The cases that change PostgreSQL's settings take a lock on the whole run.
