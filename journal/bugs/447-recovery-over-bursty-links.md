# 447: Recovery over links that deliver in bursts

## Problem

In `spooled_catch_up` a restarted backup stayed `recovering` for 90 s ([entry 340](../checks/340-promise-check.md)). The scenario's proxy sleeps
500 ms after each read, so the backup's messages arrive in bursts. Each peer counts it as live for 280 of every 500 ms.

`TestReplicaWhoseMessagesArriveInBurstsRecovers` scripts that. All four of its cases failed, with 3 and 6 replicas, so overload was not
the cause. Every change of the reachable peers restarted the recovery poll with a new nonce, sooner than any reply could arrive.

## Options

| Option | Result |
| --- | --- |
| Poll the live peers instead of the reachable ones | The same fault with bursts in the other direction. Not built. |
| Keep the poll while the reachable peers are a subset of the polled ones | Passed with 3 replicas and failed with 6: no instant had all five peers reachable. |
| **Only add peers to a poll** | Chosen. It restarts at most once per incarnation of a peer. |

Safety needs only that each replier's incarnation was known before the nonce was drawn. The restarts had two other effects, which are now explicit:

| Rule | Test that fails without it |
| --- | --- |
| A new claim of a generation resets the poll. | `TestReplyToThePollOfAnEarlierClaimDoesNotCount` |
| The reply of an unreachable peer with a later log is discarded. | `TestTrustedRecoveryDoesNotWaitForTheLogOfAFailedPeer` |

## The same fault elsewhere

The view change shares the poll. A state transfer was aborted once its source had exceeded the echo timeout and had not replied for 280 ms, so
over such a link none finished (`TestReplicaWhoseMessagesArriveInBurstsFetchesACheckpoint`). The early abort now needs a source that is not
live. One that sends but cannot receive costs 2 s in place of 280 ms.

## What remains

The scenario waits for 100 spooled prepares, not for normal status. A replica spools only if 32 MiB of live prepares arrive before its gap
closes, and in the scripted case the gap closed while it was still `recovering`. So a slow flood can still fail that wait.
The scenario is unchanged, and passed its one run with 6 replicas after the fix.

After these changes the fixed seeds passed, and 1,999 of 2,000 new ones. Seed 4451960 (at 7b4acb8) missed the liveness timeout in a stable view
that committed 28 ops/s. Its gateway link reorders packs of one batch, and the client resends its whole window after each gap: the log had
2,417 gaps for 182 requests.
