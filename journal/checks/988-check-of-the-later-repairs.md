# 988: An independent check of entries 710, 740 to 747, 850, 865 to 869, 915 to 922 and 930 to 935

A model-run test read the changes, and found the bugs of entries 985 to 987. All cases but the last ran on real processes.

| Case | Result |
| --- | --- |
| Lost disks, then starts, trusts and kills in random order: 60 seeds before entry 986 and 24 after | Service resumed, and no kept history lost an event. In 4 seeds a late replica with another log was refused, as documented. |
| A stop in a bare majority whose witness is paused for 0.5 to 2.5 s, or killed and restarted | The majority resumes without the watermark. If the witness stops too, it waits for the third replica. |
| The feed checker for 100 s under faults | No wrong answer and no exit |
| Keys at the size limit, `Packlog-Cluster`, and keep-alive of HTTP/1.0 and 1.1 | As documented |
| 150 random pairs of manifests, with a failure of each request in turn, in one process | 23 differed from the uninterrupted import, and 1 after entry 985. |

That one is the open bug of entry 738: the interrupted import itself blocked the last free unlabeled seat, so its repetition lifted
an operator's block.

The exit of a gateway in entry 935 did not recur. In the code only SIGINT, SIGTERM or SIGHUP makes that command log `stopping`. The
sender is unknown, and the line now names the signal.

Entries 850, 917, 919 and 930 to 934 were only read, apart from the feed checker. Of mixed releases, only the upgrade tests ran.

| Changed test | Verdict |
| --- | --- |
| `TestProgressLinesContinueDuringABatch` | As strict: it still expects a whole line, and the earlier one was the bug of entry 932. |
| `TestOmittedAllocationsKeepTheirTickets` | As strict. Both inputs still omit an allocation with tickets, and another test expects the refusal of growth. |
| `deploy/alerts_test.yml` | Stricter: one more table must fire both alerts. It passes with `promtool`. |
| The upgrade tests of commit 3b60cb7 | Stricter: the cases of 2924e55 are unchanged, and 2c04144 is added. |
| `TestAnyMajorityResumesAfterStopsInTurnThatKeepTheWatermark` | Weaker: its wait for a primary gave the resumption 30 s instead of the command's timeout. It now waits only for a listener. |
