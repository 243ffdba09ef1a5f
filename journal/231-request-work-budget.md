# Load delays a request and does not reject it

## Problem

Under rules version 1, all requests shared the scan work above a small allowance (journal 155). One caller's lookups of large
sections therefore gave another caller's hold `work_limit_exceeded`, against P3.

## Options

`BenchmarkWorstRequests`, in ms of CPU time for what a gateway admits from one connection, on a machine at a load of about 20. The first row is
from journal 155.

| Option | Availability of 32 largest sections | Failing searches in them | 576 scattered reservations |
| --- | --- | --- | --- |
| Shared debt (rules version 1) | 12.6 | 11.0 | 7.4 |
| A budget per request, and nothing else | 59 | 249 | 24 |
| **The same, and the gateway delays** | 6.5 | 8.3 | 8.2 |

I expected the second row to be acceptable, because a scan is not repeated within a second. `FuzzRequestCost` exceeded its bound
14 times over, and 249 ms is a view change.

The gateway cannot see a section's size, so the primary's status now carries a 64-bit mask of the sections above 65,536 seats. The
first count or search of such a section in each second fills the connection's window. Two variants were rejected on paper: a weight
from the cluster's largest section would slow every other show, and a weight for every scan would leave the buyers of one large
section with one request in flight.

Not bounded: a caller can first name each large section in a request that scans nothing, and then send the scans within that second.
They still run at most once per section and second. A gateway of 2924e55 ignores the mask.

## A hold over several sections

The clients returned the first section's rejection. They now rank the rejections, and send the sections that the request's own
budget did not reach in a further request.

## Tests

`TestScansOfOtherRequestsRejectNoEvent` gets `work_limit_exceeded` with the rules of 2924e55. `FuzzRequestCost` runs both versions with the
same bounds; in version 2 a burst is what the gateway's weights admit at once. `TestHoldInSectionsReportsTheDecisiveResult` fails in six
of seven cases on 2924e55.
