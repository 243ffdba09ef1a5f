# 194: The interval between packs

With fan-out, a gateway loop spaced its packs so as to limit the packet rate at the replicas ([007](007-packet-rate.md)). On one machine the
links are fast, and the stage histograms showed that this cost each request 0.67 ms of waiting for its pack.

The interval now follows the measured time on the links, so it is long only where the links are slow. The mean wait is 0.24 ms.
A fixed interval of 450 µs with four prepares in flight gained nothing that the runs could resolve (p50 3.6 to 4.4 against 3.9 to 4.4 ms).
[192](checks/192-latency-as-deployed.md) has the effect together with the log reserve; this change was not timed alone, nor on separate machines.
