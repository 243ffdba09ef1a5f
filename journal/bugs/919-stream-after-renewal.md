# 919: A renewal ended the streams through its node

Found by a model-run test of the fixes to requests and commands, in 2c04144 too. After `renew gateway-0 --revoke-old`,
a valid consumer's `/v1/changes` delivered nothing for 10 s, and then failed with "revoked".

**Cause.** As in 658: the node's subscription kept the certificate with which it began.

**Fix.** Each of its handshakes presents the current certificate. It still keeps its first authorities.

**Cost.** None.

**Test.** `TestOpenFeedStreamReconnectsWithARenewedCertificate`. In a rerun on real processes the stream delivered the
next change.
