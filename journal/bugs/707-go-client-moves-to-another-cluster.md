# A Go client moved to another cluster (clients 7)

- **Found by:** a model-run test of the clients.
- **Symptom:** after a load balancer got a backend of another cluster, the client sold the same seat again there.
- **Cause:** the hello named the learned cluster ID only beside an active connection or to a learned gateway.
- **Fix:** every hello after the first welcome names it, as in TypeScript.
- **Cost:** a program must connect anew if the cluster behind its addresses is replaced by one with another ID.
- **Test:** `TestReconnectionNamesTheClusterOfTheFirstWelcome`. The first case passes.
