# 294: The CPU time of an HTTP write

Each submission went to a random one of 8 loops, which was asleep. Light submissions now fill one loop after the other.
At 30,000 writes/s that took a gateway from 131 to 113 µs per write.
