# 945: A check of the fixes 820 to 834

A model that had not written them read the fixes, and compared real processes of 2c04144 and of the new build. It found five regressions, 946 to 950.

These worked: the old and the new commands against `packlog dev`, and a rolling upgrade under keyed rejections, whose 68,000 results survived a restart of each replica. The descriptor budget, the limit at the hello and the partial TLS record were only read.

| Changed test | Verdict |
| --- | --- |
| `TestGatewayErrors` | Its expectation was the bug. Another test covers the stop. |
| `TestFullTablesRefuseNoConfirmAndNoAdministrator` | Stricter: 15 holds must succeed instead of 8. |
| `TestFloodOfRejectionsRefusesNoSuccessfulHold` | Weaker: 50 recorded rejections instead of 81, which was 946. It now expects 82. |
| `policy-vectors.json` | The generator, the seeds and the 2,880 steps are the same, and no Go function has lost coverage. It was regenerated again for 947 and 948. |

Four rules of the TypeScript client had no test: the failure of every address (829), the timeout per address of HTTP (827), and the moves after `malformed` (823) and while idle (831). `connect-addresses.test.ts` and `policy.test.ts` now fail without each. The HTTP test checks the socket's option, not a slow handshake.

## Unresolved

- The case of 830 missed its bound of 115 in one run, with 108 of 150 clients at a load average above 200. Its control counted 118. The dials had ended, and clients made about 200 moves per 20 s.
- From reading: with only two gateways, an idle client sends no probe after both have reported no primary. Its session can expire if only the standby's gateway recovers.
