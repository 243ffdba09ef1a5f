# 978: A check of entries 880 to 886, 900 to 903, 975 and 976

A model that wrote none of them read the changes and tried to break them. It found [entry 977](../bugs/977-nonblocking-socket-lost-output.md).

| Tried on real processes | Result |
| --- | --- |
| A benchmark with 12 remote workers, beside workers without the secret, with another one, and an idle connection | It passes, and each refused worker names the cause. |
| `restore --history` past a gap, into it and beyond the last op; then a backup and a second restore | All 11 sales are kept, and the two invalid ops are refused. |
| `tail --archive` around four prunes and a restore; `verify` of killed replicas | No false error |
| `restore --history` with that history's own cluster ID | An old replica and the restored ones refuse each other. Two clients that outlive a rollback append once each. |
| Four starts of a small restored cluster | Its first archived checkpoint follows its first archived ops by at most 50 ms. A large state was not tried. |

Twelve starts on a full disk did not reach the state of entry 900. On a memory file system, 16 series of such starts beside a
slowly growing archive left no gap. Entries 882, 901 and 902 were only read.

| Changed test | Verdict |
| --- | --- |
| `TestCrashWithABlockedStandardErrorExits` | Accepted. Nothing reads the output, so a hang also exceeds the longer timeout. It adds a socket. |
| The two tests that replace `TestKnownBugCoordinatorAcceptsAWorkerWithoutACredential` | Accepted: they use the real listener. Without TLS and without a secret, any worker is still accepted. |
