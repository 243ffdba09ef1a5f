# 918: An HTTP/1.0 keep-alive request got no confirmation

Found by a model-run test of the fixes to requests and commands. The response lacked `Connection: keep-alive`, but the
connection stayed open, so a caller that waits for its end stalls. 2c04144 sent the header.

**Cause.** The fix of 649 left an empty `Connection` entry, which keeps net/http from adding its own.

**Fix.** The router deletes the entry.

**Cost.** None.

**Test.** `TestRouterConfirmsKeepAliveOfHTTP10`. A rerun on real processes got the header.
