# A snapshot of an upgraded primary raised the format of the site that took it

**Found by** a model reading [a related fix](standby-raises-primarys-format.md).

**Cause.** Reading the primary's state gives the command's process its format. The command then asked its own site for its role, in that format. If it went on to refuse the snapshot, a site of version 3 kept its data and wrote format 4 from then on.

**Fix.** Those questions go in the oldest format.

**Test.** `SiteCommandsTest.norDoesASiteThatMayYetKeepItsDataHearOfItsPrimarysFormat`.
