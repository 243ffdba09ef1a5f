# 2200: The tour on separate machines

**Questions** that one machine cannot answer, because its gateways and generators use up its CPUs near 500,000 requests/s and its links have no delay:

1. Do five replicas behind 40 gateways carry the tour's opening of 1,000,000 requests/s, and what limits them?
2. Does execution before the commit make `on_sale` as fast between machines as it was in version 0.3?
