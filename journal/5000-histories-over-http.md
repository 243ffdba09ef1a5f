# 5000: Histories over HTTP

[4150](checks/4150-check-of-the-standby-region.md) found that an HTTP caller can return to the old region after a promotion, and lose its writes.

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

The first test of those two reads passed without the fix, because a node prefers its own replica. It now leaves a node only the old region's admin addresses.

## Misleading answers of `status`

| Answer | Cause | Now |
| --- | --- | --- |
| While both regions sold, it blamed the network path and printed the old region's commit op. With a higher view there, it would have named the old primary. | Views and ops of different histories were compared. | A fork outranks a view, and the old region is one problem. |
| "The registry is in effect on N of N nodes" omitted registered gateways. | The command knew only the cluster file. | It reads the directories of the replicas that it has reached, and sends the registry to those gateways too. |
| A selling cluster of 0.1 was `unavailable`. | That release has no test write, and its absence counted as a failure. | `unknown`, with the release as the problem |
