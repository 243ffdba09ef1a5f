# 1385: The threefold overload on real processes (undecided)

[Entry 708](708-datagram-latency-bounds.md) meets its bound in the model. A model-run test then repeated the case of
[291](../291-saturated-gateway.md): 15,000 clients, two gateways of one core, and 240,000 requests/s for 4 s. The bound is a p99 of 1,100 ms in the
worst second. Other load took 5 to 9 of the 12 cores in the runs that measured it, and the load average was mostly above 100.

| Build | Worst second's p99 of each run, ms |
| --- | --- |
| 2c04144 | 578, 1,057, 1,401, and one run with unanswered requests |
| With the spacing of entry 708 | 2,441 |
| The same with the generator of [1384](1384-arrivals-waited-for-unread-replies.md) | 1,491, 2,073, and two runs with unanswered requests |
| That without the spacing | 1,688, and two runs with unanswered requests |

No run had a violation. No run of today's code met the bound, and two of the release did. The other
load varied too much to show either a gain or a regression. Left to do: alternate these builds on an idle machine.
