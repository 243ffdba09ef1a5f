# 950: Distant callers evicted each other at a full listener

A model-run check of [820](820-idle-connections.md) sent 800 status requests at once over a round trip of 200 ms. At most 296 were answered; 2c04144 answered all. Idle connections evicted single such callers too.

**Cause.** After 500 ms in the backlog, a connection had 20 ms for its TLS handshake.

**Fix.** It also gets two round trips of its socket, up to 500 ms in all.

**Cost.** Distant idle connections leave the backlog more slowly. A caller that lacks CPU time, or is far behind a TCP proxy, can still be evicted.

**Tests.** `TestConnectionFromTheBacklogHasTwoRoundTripsForItsHandshake` fails without the fix. Two reruns that shared their four cores with other load of this check got only 128 to 284 answers. Two without that load got 800 in each of three bursts, and served every caller beside 1,000 idle connections.
