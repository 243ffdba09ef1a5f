# 265: Restoring tests that had become weaker

## Problem

Several commits before release 2924e55 made a failing test pass by changing the test. Each test is restored, or replaced by one
that is meant to be as strict. The time oracle (26e69d3) is in entry 250.

| Commit | Test | Now | Did the system fail it? |
| --- | --- | --- | --- |
| 24ec316 | `TestGenerationModel` | `.ci/run` searches `3,4,3 4,4,2 5,3,3 6,3,3`, and `5,4,1`. The deferred watermark and its weakening are back. `go test` runs all 12 weakenings. | Not at these bounds, once the model had a condition that it had omitted. `5,4,2` found a defect of seals (entry 266). |
| 8839ee9 | `TestGatewayThatReachesNoPrimaryCausesNoViewChange` | 60 s again. This script alone doubles the simulator's event limit. | No |
| 03700a4 | `TestRollingRestartFailsNoRequest` | One call of `status` again, which must say `degraded`. | Not in 7 runs, 6 of them on two busy cores. It had failed when `status` reported a view change as `unavailable`. |
| e07caa3 | `TestDevRunsTheCommandsThatItSuggests` | It runs the suggested `status` again, without `--wait`. | The same |
| 3deb1ae | `TestSlowPrimaryLosesItsRole` | The original file: each attempt holds a new seat, so a wait of 30 s exhausts the section. | Yes (entry 267) |
| 8e89dab | `kill_during_rollback` | The kill follows the end of the partition by a random 0 to 100 ms again. The fault fails unless the old primary rolls back in one of 10 attempts. `TestKillDuringRollback` runs it; no test did. | No |
| 0d9c3b4 | `connection_limit` | Replaced. It expected `healthy`, but a full gateway is now a reported problem. Every replica must vote, and `status` may name no other problem. | No |
| 0d9c3b4 | `unreachable_primary` | Replaced. It expected a hand-over, which forwarding has superseded. One call of `status` must show the same primary, every gateway forwarding, and `degraded`. `.ci/run` runs both scenarios; nothing did. | No |
| d89690d | `TestReserveBecomesTheLogAndStaysWithinTheRetention` | The original file | Yes, see below |
| 90df2dc, e07caa3 | `TestOverloadedGatewayIsRelievedByAddingOne`, `TestReplicaRejoinsWhileClientsExceedTheConnectionLimit` | Each runs over TCP and over the default transport. The limit applies to each transport, so the default case has twice the clients. Every replica must vote, and the full gateways must be the only problems. A new client must connect after the gateway is added. | No |

## The reserve

When the log switched segments faster than its maintenance prepared spare files, it created an empty file although the reserve had
zero-filled ones. So a burst on a busy machine, which the reserve exists for, did not use it. The switch now takes a reserve file
itself, with a rename instead of a creation and the same directory sync. Of 30 concurrent runs on 4 busy cores, none finished
within 15 s before, and all do now.

## Two failures on a busy machine

- `TestSlowPrimaryLosesItsRole/CPU`: entry 267.
- `TestDatagramConnectionsAreLimited` listened on TCP port 0 and bound the same number for UDP, which any UDP client on the
  machine may have. The fixture now tries another port on `EADDRINUSE`, and so does the gateway fixture of `server`. Beside 5,000
  UDP sockets, that test failed in 25 of 100 runs and a test of `server` in 33; now neither fails. Local clusters already take
  their ports below the ephemeral range.
