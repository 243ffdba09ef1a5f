# 8902: A TypeScript subscription kept a second connection (TR6)

Found by a model-run test of 8504, whose regression it is.

**Effect.** The second of two consumers with `--max-connections 2` failed with `limit_exceeded`.

**Cause.** The connection that had read the list of gateways stayed in the pool.

**Fix.** A subscription sends that read with `Connection: close`.

**Test.** `http-gateways.test.ts`.

**Cost.** The read still needs a free connection for a moment. A subscription without one repeats it every 2 s; 9404 adds a read before the stream.
