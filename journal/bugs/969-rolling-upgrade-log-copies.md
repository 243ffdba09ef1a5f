# 969: The rolling upgrade tests depended on the rate of their load

In model-run tests at a load average above 400, four of eight rolling upgrades failed after the last replica's upgrade. The cluster stayed
degraded for 30 s, because only one replica had the whole retained log.

By reading, that status is right. The test replaces two disks, and each state transfer that involves the release takes the latest checkpoint.
The problem ends once two logs have filled their retention, which a faster load achieves within the 30 s.

The test now runs its load until two replicas have recycled their logs, and then upgrades the last one. It still requires a healthy
cluster within 30 s.

All 28 rolling upgrades since have passed on a busy machine, four of them on two shared cores.
