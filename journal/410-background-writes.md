# 410: Sending large packs outside the uplink's thread

## Problem

Since [300](300-one-uplink.md) the first loop encrypted and sent three copies of every loop's packs. That was 65% of its time
([315](315-pipelined-rate.md)), and one gateway process ended at 1.0 to 1.2 million requests/s, where release 2924e55 reaches 1.7.

## Options

| Option | Verdict |
| --- | --- |
| Several uplinks per process | Not built. It raises the message rate at the replicas, and switching by load would reorder a client's requests. |
| Each link on another loop | Not built. Every pack would wait for a second loop's iteration, also at low rates. |
| A goroutine per link while a write has 64 KiB or more | Chosen. Smaller writes take the old path, and the packs do not change. |
