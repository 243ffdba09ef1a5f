# 10124: A subscription leaves a backup that lags

**Problem.** A subscription left its replica only if that did not advance between two polls. With two of five replicas paused for 46 of every 50 ms, the feed lagged by seconds.

| Option | Result |
| --- | --- |
| Leave a replica that lacks the op of the previous poll | A prototype lagged by 1.6 to 1.8 s, and missed a slow stream from a current replica. |
| Poll every 50 ms | Not built: each call is a TLS handshake at each replica. |
| The replica adds each op's age to the stream | Not built: it needs a new block format, a paused replica sends no age, and the age does not show whether another replica is better. |
| A second stream, and keep the one that is ahead | Not built: it doubles the bytes and the stream slots just when a machine is short of both. |
| **Suspect from the blocks' timestamps, confirm with status calls** | Below. It changes no protocol, so it works with replicas of 0.6. |

**Design.** Three signals raise a suspicion: a block is 30 ms later than the fastest since the last probe, a busy stream is silent, or a poll's highest op is still missing after 30 ms.
The subscription then calls the other backups. It moves to the first whose op it still lacks 30 ms after the answer. It resumes at its offset, as after any failure, so there is no gap and no repetition.

- It does not move if it has waited for its consumer rather than for the stream.
- It does not move if it is over a poll behind its own replica, since another might have to repeat a replay.
- It never probes the primary: a commit needs a backup's results, so some backup is about as current.
- It probes at most once per second, after a burst of five.

**Results.** `slow_feed_source`, with all processes on 3 CPUs of a busy machine, alternating. The feed's p99 lag in the phase with the pauses, in ms. No run had a violation.

| Requests/s | Before | After |
| --- | --- | --- |
| 10,000 | 4,948; 4,325; 2,408 | 8.8; 12; 19 |
| 30,000 | 5,014; 4,424; 8,520 | 16; 11; 10 |

The p99 omits the moment of the move. In a mock, the move and the catch-up end 0.10 s after a replica starts to run at half speed, and after 1.07 s if it has had a constant lag from the start.

**Cost.** At 30,000 requests/s without a fault those CPUs are saturated, with a p99 of 0.4 to 1.1 s before and after. Each of the 8 consumers then used all its probes, which nearly doubles its status calls, and they moved 2 to 8 times in all.
Their CPU time rose from about 15 to about 16 µs per request, and the feed's p99 lag from at most 16 to at most 22 ms. In the first phase of two runs with the fault it was 100 and 109 ms, against at most 31 before.
A subscription that has used its burst notices a real lag up to a second late. A quiet machine with 32 cores was not measured.

**A mistake.** `time.Until` of the zero time saturates, so subtracting from it overflowed, and the first suspicion without a probe ended all later ones.
