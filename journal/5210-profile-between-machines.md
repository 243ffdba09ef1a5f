# 5210: A profile of the tour between machines, and a power loss

**Questions** that one machine cannot answer, because it has one disk and one page cache, its links have no delay, and its CPUs end near 500,000 requests/s:

1. Where does the latency of the tour go on separate machines, and why do its reads wait?
2. Does a real power loss of all replicas at the peak lose an acknowledged request, and does the [new recovery](5200-recovered-before-verified.md) resume?
3. Is `on_sale` as fast between machines as it was in version 0.3?

The setup is that of [2200](2200-tour-on-separate-machines.md).
