# A table's function hid an application's Lua function in Tarantool

**Found by** a model tester of real servers. `conn:call('rates')` began to give the table's rows.

**Cause.** Only stored functions were looked for, and a call prefers those to global ones.

**Fix.** The name is also resolved as a call would resolve it, and left alone if it is taken.

**Test.** `TarantoolContractTest.aTablesFunctionNeverHidesOneOfTheApplications`.
