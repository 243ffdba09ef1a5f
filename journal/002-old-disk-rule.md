# 002: The rule for old and empty disks, and what it costs

## Problem

A restored disk passes every checksum and has forgotten votes and acknowledgements. The rule and its
counterexamples were model-checked before this code; `internal/vsr/recovery_test.go` scripts each one.

## Decisions

- **Round one is the heartbeat.** The rule needs each counted replier to have been running before the
  nonce was drawn. Any earlier message proves that, so the peer table is round one, and a new nonce is
  drawn whenever the set of incarnations changes. Recovery and view change share `poll.go`.
- **The watermark is checked by containment**, not by comparing (log_view, op): the disk must hold the
  watermark's op with its checksum, or a checkpoint beyond it. A log that moves towards a later one can
  pass through a lower position, so the watermark is lowered before each truncation.
- **Corruption is a rollback.** A disk that is cut short by a bad record no longer reaches its
  watermark, so the replica is unverified and neither votes nor acknowledges until it has the log of its
  peers. That replaces nacks: "I do not have it" is never said by a replica that may have had it.
  Storage also records the highest position that it can prove was synced (`Lost`). If a majority is empty
  or has lost more than anyone holds, recovery waits for the operator.
- **A recovering replica repairs and executes while it polls.** The lemma of entry 001 makes that safe,
  and it takes the poll off the catch-up time.
- **Replies stop being refreshed once they suffice.** With a fresh reply every 40 ms, a replica whose
  disk trails the primary's by more than that chased a moving target for ever.
- **`--trust-disk` still polls for one second** and adopts the best log that answers. Trusting an empty
  disk beside a reachable used one therefore loses nothing.

## Cost in availability

| Situation | Majority alone | With the rule |
| --- | --- | --- |
| Processes restart, machines stay up | serves | serves: the watermark verifies the disk |
| One machine reboots, the others run | serves | serves; that replica rejoins after a poll |
| All machines lose power | needs a majority back | needs **all** replicas back |
| 3 replicas: one is gone and another reboots | serves after the reboot | waits for `recover --trust-disk` |
| 5 replicas: one is gone and another reboots | serves | serves: 3 verified peers suffice |
| A majority of disks is erased | silently loses data | waits for `recover --trust-disk` |

Not built: merging the logs of a majority that is damaged at *different* ops. Such a cluster waits for
the operator although the data exists in pieces.
