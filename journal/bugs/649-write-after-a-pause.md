# 649: An abandoned HTTP write applied after a pause

Found by a model-run test of the HTTP API, the commands and the access rules. Holds that waited in the socket of a
paused gateway applied 100 s late. After 11 minutes a keyed append applied twice.

**Cause.** The age of a request was that of its connection's last byte. A TLS alert, a pipelined request or the rest of
a large body reset it.

**Fix.** The node notices a pause of more than 10 s, then refuses writes on older connections and closes them. The
kernel's age of a socket covers the listen backlog. A 504 closes its connection too, because pipelined requests have
waited as long. A receive timestamp was rejected: it misses bytes in the sender's buffer.

**Cost.** After such a pause, the first write on each old connection gets 503. Each write reads a clock twice.

**Test.** `TestWriteOnAConnectionFromBeforeAPauseIsRefused`. In a rerun on real processes no hold applied after 100 s.
After a pause of 11 minutes, none of 400 keyed appends was duplicated.
