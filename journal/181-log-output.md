# A node and the reader of its log

## Problem

Nodes wrote each record to standard error on the calling thread, which is often an event loop. Go raises SIGPIPE for a failed write to descriptor 2, so the exit of a shared log reader killed all replicas at their next record: the view change. A reader that stopped blocked the loop there instead. 600 invalid connections to the HTTP listeners logged 600 lines at level debug.

## Options

| Option | Result |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file description, which the shell or supervisor shares. It has no effect on a file on a stalled disk, and it tears lines. |
| **A 1 MiB queue and one writing goroutine, with SIGPIPE ignored** | Chosen. Lines beyond the queue are counted in `dropped_log_lines_total`. |
| Suppress a repeated text, as the peer listener did | The text contains a remote port or remote bytes, so it does not repeat. |
| **Limit each call site, by program counter** | Chosen. It covers future call sites and `net/http`'s own log, and the program's size bounds the table. Level info is exempt, because it has the audit records and nobody causes it without a credential. |

## Further case

`main` printed a node's fatal error directly. With a blocked pipe the failed process never exited, so its supervisor never restarted it. That line goes through the queue too, and `Close` waits for at most 1 s.

The runtime still writes a panic synchronously. With a blocked pipe that process hangs with all threads stopped, which its peers handle as a pause and `/healthz` shows. SIGKILL loses the lines in the queue.

## Tests

`TestFailoverNeedsNoReaderOfStandardError`, `TestInvalidConnectionsAreLoggedAtABoundedRate`, and those of `internal/logging`.
