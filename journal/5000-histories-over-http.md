# 5000: Histories over HTTP

[4150](4150-check-of-the-standby-region.md) found that an HTTP caller can return to the old region after a promotion, and lose its writes.

| Question | Decision | What lost |
| --- | --- | --- |
| Where is the check? | In the HTTP server, so it covers every route of every application. The value is formatted once per gateway, and a request that repeats it costs one comparison and no allocation. | A check in each router omits the routes of library users. |
| When is the header written? | With the status line. | At the start of the request, a new gateway has no history yet, and its first result would name none. |
| What does the value have? | The ID, the root and the fork number, as the binary frame does. | With only the ID, each client needs the checksum. Accepting whatever a node accepts is wrong for concurrent calls: a late response of the earlier history would move the client back. |
| A restore? | The node refuses, and the client moves after a round without service. | If nodes accepted unrelated histories, a load balancer could alternate between both. |
| A node of 0.4 ignores the header. | After a fork, its result is an unknown outcome. | Trusting it, as the binary clients do, confirms a write that may be in the old region. |

A gateway of the new history reads seat maps and the feed at admin addresses, and those of the old region may still answer. It would have labeled
their state with its own history. Both kinds of read now name the gateway's history.

The Go and TypeScript `HTTPClient` and `eventlog.AppendWithKey` had the same bug. The last has no client object, and starts each call at its first address, so its
tracker belongs to the process and the set of addresses. The sink reads admin addresses, and a command is a process that has seen nothing.
