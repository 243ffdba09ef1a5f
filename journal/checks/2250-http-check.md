# An independent check of the HTTP path

It covers [views](../2240-cached-views.md), [labels](../2241-labels-in-one-request.md) and the [connection loop](../2242-http-server.md), on real processes and a loaded machine.

| Check | Result |
| --- | --- |
| 35 raw exchanges with a gateway of 0.4 and a new one: chunks, `Expect`, pipelining, HEAD, slow and half-closed callers, limits, origins, streams | Two regressions. An unknown `Transfer-Encoding` now gets 400 instead of 501, and an empty `Host` 400. Neither version has HTTP/2. |
| Library handlers, against `http.Server` | Three regressions |
| curl, Node, Python, Chromium, a drain behind HAProxy, the race detector | No find |
| The 36 cluster tests of the TypeScript client of 0.4, and eight of its commands, against new nodes | All pass |
| Three runs of about a minute, the last after the fixes: a rolling upgrade from 0.4, pauses, a kill and, in two, partitions, during imports, capacity reductions and deletions | 4,802 labelled holds, each repeated and read back through a gateway of 0.4: no wrong seat, label or rejection. Of 19,269 views the oldest was 0.91 s. |

A restore needs another cluster ID, so no copy of labels can outlast it. A forced quorum was checked only by reading the code.

## Fixed

- `httputil.ReverseProxy` ended a truncated body as a complete one, because the context lacked `http.ServerContextKey`.
- The temporary files of a multipart form stayed on disk.
- Trailers and informational responses were dropped.
- `OPTIONS *` got 400.
- A 413 or 405 waited up to 15 s for a large body that nobody would read.

## Delays that remain

- A paused backup delayed views by at most 0.43 s, and none failed. It delayed the first labelled write of a show by 1 s, and the 404 for a deleted show by up to 3 s.
- While no upgraded replica serves, a new gateway has no counts, and its first labelled write of a show waits 1 s.

## Changed tests

The changes follow the new field `sequence`, the shorter bound and the fixed drain, and are as strict as before, with one exception.
A seat map may take 22 allocations instead of 2. That is the decided price of one parser, and so is the deleted fuzz test of the second.
`TestServerAnswersAsNetHTTPDoes` missed the regressions above; it and two new tests now cover them.
