# 1223: Check of the scheduling, scan and packet fixes

A model that did not write the fixes of 625, 708 and 719 read them, and compared real processes with those of bf1e8c6.

- **Scan budget:** ordinary searches in large and small sections, with and without slow disks, and floods on 200 and 8,000 connections.
  That found [1220](../bugs/1220-scan-budget-starved-searches.md), and a further open part of [625](../bugs/625-scans-of-many-connections.md).
- **Packet spacing:** a stuttering gateway found [1221](../bugs/1221-packet-spacing-throttled-sequential-clients.md). A fivefold overload by 20,000 UDP
  clients had no violation in either build. Other load made its latencies incomparable.
- **Parked loops:** only read, and run through the tests of `packlognode`. No find.
- **Not run:** clusters that mix releases, since no format changed, and network delay, since `tc netem` failed on the machine.

| Changed test | Verdict |
| --- | --- |
| `TestDelaysReachTheClients` | Weaker: one request under `cpu_wait` excused none under `sync`. Restored, and the new mean is kept. It passed 12 of 12 runs on 2 cores beside 4 busy loops. |
| `TestBenchmarkDeletesOnlyItsOwnShows` | Weaker: it deleted smaller shows, and no longer ran the default workload. Restored, and the report of a killed command is kept. |
| `TestScanWeightCoversFilteredSearchesOfEverySectionSize` | A valid replacement: the old test required a gateway to know section sizes, and this one compares weights with metered work. Its bound had 30% slack, and is now 771 instead of 1,000. |
| `TestThreefoldOverloadMeetsItsLatencyBound` | The same load, seeds and bound, and one more assertion. |
| `TestUpgradedMachineMatchesModel` | The same seeds, random draws and assertions. |
| The fixture of `packlognode` | It waits for a condition of the setup. No assertion changed. |

`unreachable_primary` passed 25 of 25 runs on 2 cores beside 4 busy loops and another test's cluster, so it is unchanged.
