# N-clients-9: the Java client dialed only the first IP address of a host

**Found by** a model-run test of the clients and the library.

**Symptom.** Calls failed with `unreachable` while the host's other addresses served.

**Cause.** `InetSocketAddress` takes one address.

**Fix.** It tries each result of `getAllByName`.

**Test.** `TestJavaClientTriesEachAddressOfAHost`.

**Cost.** Each silent address takes one silence timeout, as in Python.
