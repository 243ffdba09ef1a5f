# 195: Datagrams as the Go client's default

Three alternating runs each, encrypted and with fan-out.

| | TCP | Datagrams |
| --- | --- | --- |
| 2d8a5a7, `on_sale`: p99, ms | 13 to 48; 223 on a contended host | 5.3 to 7.2 |
| Its gateways' CPU per request, µs | 25 to 27 | 16 to 17 |
| `deployed` at the change of the default: p99, ms | 19 to 20; 1,022 on a contended host | 8.3 to 10.6 |

So datagrams are the default with TLS, and a client falls back to TCP if they are blocked or its packet rate is high. The TCP figures precede
the record layer of [210](210-record-layer.md).

## Loss

A probe after 100 ms put every loss into the tail. Clients now probe early while their gateway measures loss. In a model with 1% loss the p99 is
three times the loss-free one; it was not measured on a real network. [197](checks/197-promise-check.md) has the congestion that early probes caused.

## A saturated gateway

Null server, one gateway with 2 loops, 15,000 clients, 300,000 requests/s offered for 3 s.

| | Requests/s | p99, ms |
| --- | --- | --- |
| TCP | 296,000 to 302,000 | 272 to 294 |
| Datagrams in 2d8a5a7 | 249,000 to 255,000 | 2,900 to 3,200 |
| With fewer probe scans in a saturated client (3400515) | 253,000 to 274,000 | 3,200 to 3,370 |
| With Nagle's algorithm while the gateway is saturated | 278,000 to 292,000 | 2,630 to 3,050 |
| With no probe before 400 ms as well (**kept**) | 293,000 to 297,000 | 1,670 to 2,020 |

The rate now matches TCP's, and the tail does not. The gateway's sockets still drop about 450,000 packets in a run, and a client that loses
several in a row backs off for seconds. Not tried: socket buffers that hold a packet of every client. A fallback to TCP was rejected on paper,
because it adds a handshake per client to a gateway that is already saturated.

Test: `TestClientOfASaturatedServerCoalescesItsRequests`.
