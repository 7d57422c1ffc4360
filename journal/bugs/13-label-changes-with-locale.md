# One label committed twice, in two locales (13)

**Found by** the model tester of the connectors.

**How it showed.** `--label Tromsø-12:02` under `LC_ALL=C` became another label, so a repeat from a terminal overwrote newer rows.

**Cause.** The JVM decodes arguments by the locale, and puts U+FFFD for what does not fit. File names, `--null` and `sql -c` went the same way.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the arguments are UTF-8. Every command refuses an argument that was damaged all the same.

**Test.** `LauncherTest` and `CommandLineTest.anArgumentThatTheLocaleCannotReadIsRefused`, seen to fail first. `label-changes-with-locale` exits 0.

**Cost.** A label that the previous release stored damaged is not recognised by its true spelling. The changelog says so.
