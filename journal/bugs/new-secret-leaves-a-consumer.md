# A standby whose secret was changed left its consumer on the primary

**Found by** a model tester of standbys.

**How it showed.** The primary had two consumers for one standby. The dead one kept truncated history stored for 7 days.

**Cause.** The consumer's name follows from the secret, and the link that holds the former name is encrypted under the former secret.

**Fix.** `standby` notes the name in the file `standby-consumer`, and drops the noted consumer once the site follows under another. The note names its folder's inode, so a copy drops nothing.
A site has no note until this release's `standby` has run there.

**Test.** `SiteCommandsTest.aStandbyWithANewSecretDropsItsFormerConsumerButACopyDoesNot`.

**Cost.** One more file beside `cluster.yaml`.
