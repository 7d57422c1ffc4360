# Over a slow link, one large delta stopped a standby

**Found by** a model tester of interrupted backups and standbys. At 3 Mbit/s it asked for the same rows again and again.

**Cause.** A page of rows had a fixed time to arrive, however well its bytes flowed.

**Fix.** On a standby's network, and on a command's, no call is late while a reply is arriving on its connection. Silence still ends a connection within seconds.

**Test.** `NettyNetworkTest.aReplyThatIsArrivingOverASlowLinkIsNotLate`.
