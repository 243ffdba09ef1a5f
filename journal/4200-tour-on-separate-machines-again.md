# 4200: The tour on separate machines, after the faster apply

**Questions** that one machine cannot answer, because its gateways and generators use up its CPUs near 500,000 requests/s:

1. The replicas alone now carry 1,400,000 requests/s ([3001](3001-class-commands.md)). Do five of them behind 40 gateways carry the opening of 1,000,000, with every request acknowledged?
2. Is `on_sale` as fast between machines as it was in version 0.3?
3. Does a real power loss at the peak lose an acknowledged request?

The setup is that of [2200](2200-tour-on-separate-machines.md).
