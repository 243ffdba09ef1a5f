# 242: Buckets for overflow sessions

The index of session secrets had `max_session_count` buckets, but also held up to 65,536 overflow sessions. With a small limit,
each registration and each removal walked a chain of thousands.

The chains are replicated state, so they cannot change under rules version 1. An index outside the state would fix the search, but
a removal would still have to walk the chain to keep the state hash. So the first prepare of rules version 2 moves the sessions to
131,072 buckets, if the limit is below 65,536. Larger limits have at most two sessions per bucket and keep theirs.

| `BenchmarkRegistrationWithSmallSessionLimit`: limit 2, 30,000 sessions | Register and close |
| --- | --- |
| Rules version 1 | 110 to 114 µs |
| Rules version 2 | 0.65 to 0.68 µs |
