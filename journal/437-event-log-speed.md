# Speed of the event log

All runs shared one 32-core machine with other work, at load averages of 37 to 84. Only ratios of CPU time are usable.
The highest rate, the latency of 60,000 clients and the comparison with the peers are not measured.

## Against ticketing

`incompressible.json --profile pipelined --rate 400000 --duration 3s --consumers 0 --share-cpus`, three alternating rounds,
no violation. The event log's events are 128 random bytes; ticket events still compress to about 105.

| | Ticketing | Event log |
| --- | --- | --- |
| Busiest replica, µs per request | 3.53, 3.57, 3.86 | 2.45, 2.77, 2.60 |
| All replicas | 9.93, 10.2, 10.9 | 6.87, 7.82, 7.24 |
| Gateways | 11.2, 7.63, 12.9 | 11.1, 13.4, 12.5 |
| p99 in ms | 59, 695, 19 | 115, 22, 30 |

The second ticketing run acknowledged only 335,000 requests/s, in larger packets.

## Interfaces

One run each, unencrypted. A large input is about 2 million events, or 256 callers with 64 events each for the two APIs.

| | One event, ms | Large input, thousands of events/s |
| --- | --- | --- |
| Go append; read | 1.5; not measured | 760; 1,130 |
| HTTP append; read with curl | 2.3; 53 | 460; 990 |
| `packlog append`, text; raw | 35 | 420; 440 |
| `packlog append --encoding jsonl` | | 150 |
| `packlog tail`, text; hex; raw | 57 | 1,740; 1,250; 1,830 |

The worst gap was JSON Lines input, which is how a log is copied: `encoding/json` took 4.8 to 5.7 µs per line on the one
reading goroutine. A scanner for exactly the lines that `tail` prints takes 0.51 to 0.62 µs (`BenchmarkDecodeLine`, three
runs). Every other line takes the strict decoder, and a fuzz test requires that both agree. The command was not timed again.
