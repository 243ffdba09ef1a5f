# 272: What `status` means, and environments that were refused

| Fault of 2924e55 | Now | Test |
| --- | --- | --- |
| `unavailable` during any view change; `backup` and `transfer-primary` failed in one | They ask again for 1 s plus 3 failure timeouts. `status` does so only while a verified majority answers. `recover --trust-disk` waits too, before it concludes that there is no majority. | `TestCommandsWaitThroughViewChanges`, `TestCommandsWaitForTheReplacementOfAPausedPrimary` |
| `unavailable` while the cluster sold, if a majority of the admin listeners was unreachable | A test write that succeeds makes it `degraded` | `TestClusterThatSellsWithoutAMajorityOfAdminListenersIsDegraded` |
| `healthy` while a section did not fit a table at 84% | Each `state_full`, and each refusal of a key, is reported for a minute, or until space is added | `TestStatusReportsARejectionByATableThatIsNotNearlyFull` |
| `healthy` with `idempotency_key_bytes = 0` | A problem | `TestStatusReportsAKeyTableWithoutSpace` |
| No connection with `GODEBUG=fips140=only`, or with `tls.Config.Renegotiation` | TCP instead of datagrams | `TestFIPSOnlyMode`, `TestClientWhoseTLSConfigAllowsRenegotiation` |
| `init` refused `[::1]` | Accepted | `TestInitAcceptsIPv6AddressesInBrackets` |

Each test was seen to fail on the code of 2924e55.

No threshold predicts a rejection: one section may need any share of a table, free slots may be fragmented, and a show has a quota of
tombstones. So the rejection itself is reported. It carries logged time, so a replay after a restart does not report old ones.

The FIPS-only mode refuses AES-GCM with a caller's nonce. The record layer is exempt, because its nonces are those of TLS 1.3. The
datagram protocol is no standard, so it is not exempt, and is not used in that mode.
