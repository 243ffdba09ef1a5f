# N-clients-8: HTTP clients kept their connections to a failed gateway behind a load balancer

**Found by** a model-run test of the clients and the library.

**Symptom.** All HTTP clients failed with 503 while new connections through the balancer were served.

**Cause.** Leaving a node changed only the address, and the node kept the connection open.

**Fix.** A node closes the connection after 503 `unavailable`, unless the log or the key table is full. Each client discards its idle connections after a failed one, also after a silence.

**Test.** `TestOnlyAFailureOfTheNodeClosesTheConnection`, `TestSilentConnectionDiscardsTheOthersOfItsAddress`.

**Cost.** While there is no primary for over 2 s, each HTTP attempt takes a handshake.
