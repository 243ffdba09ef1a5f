# 114: Review of generations, logged time and the gateway hand-over

An independent review of entries 110 to 112. It found no way to lose an acknowledged op, and five other defects. Each was
first reproduced by a test.

| Defect | Seen in the test | Fix |
| --- | --- | --- |
| An unfinished claim, such as that of a process started by mistake on another machine, spread to all peers while the real replica ignored it. Its next process restart, however much later, counted as a reboot. | With a bare majority, service never resumed. | A verified replica takes a later generation, and gets its watermark as a trusted disk does. |
| Backups raised their estimate to each timestamp, and the primary extrapolated that estimate by its own clock, so the errors added up. | A primary with clocks at double speed in a bare majority was 1.06 s ahead after 10 s: holds expired early. | An estimate adopts a timestamp only less the failure timeout. |
| A replica with a *right* clock restarted beside a slow one. Its estimate began at its last op. | A lag of 11 s after 10 s of downtime, and later a jump. | Each replica counts with the later of its wall clock and its estimate. |
| One late message from a stopped peer lowered the estimate of the replica with the slow clock for good. | A lag of the message's delay. | A replica whose wall clock is slow does not lower its estimate. |
| One gateway that reaches no primary, whichever it is, changed an idle cluster's view for ever. | 23 view changes in a minute. | A replica hands over for that reason at most once in 10 minutes. |

On an idle cluster such a gateway now causes one view change per replica in 10 minutes, and none while packs arrive less than
2 s apart. A gateway that every replica refuses has no link, so it reports nothing. A doubling timeout was not built: it needs
a rule for its reset, or a quiet night would leave a long timeout for the sale. One hand-over per outage was not built either:
a faulty gateway would disable it for all others.

## The model

`generation_model_test.go` searches every interleaving of claims, syncs, nonces and single replies with a bounded number of
faults. A fault is a start on a new machine with the own or an empty disk, or a return to the former machine. The property: no
watermark is confirmed after its replica has been verified elsewhere. It holds in every run (64-bit state hashes):

| Replicas | Faults | Replicas that they hit | States |
| --- | --- | --- | --- |
| 3 | 6 | any | 3,733,190 |
| 4 | 4 | any | 2,075,117 |
| 5 | 3 | any | 63,148 |
| 5 | 4 | 2 | 1,188,116 |
| 6 | 3 | any | 256,926 |

```sh
go test ./internal/vsr -v -run 'TestGenerationModel$' -model-bounds 5,4,2
```

The model finds a violation for each of four weakenings, among them two that random search missed in entry 110: a superseded
peer confirms, and a recovery polls before its claim is synced.

It omits the log and views, `--trust-disk`, more than one former machine, and messages that only add knowledge between verified
replicas. A claim is always the lowest possible one, and a replica is verified as soon as it has its quorum. Those reductions
are argued, not checked. With four faults, five replicas (any of them hit) and six (two hit) did not finish in 28 s.

## The two changed tests

- **`TestMappedWatermark` had become weaker.** It closed the store before each check, so a store that writes only at `Close`
  would have passed, and a kill would lose that watermark. It now reads a copy of the file while the store stays open.
- **The simulator's restart check had become weaker.** It exempted every later restart of a replica that had once announced a
  higher claim, which is the first defect. It now also requires, after each convergence, that every replica has a watermark
  that no peer can refute. The exemption remains while faults are injected, since a restart before the replica has heard
  of the claim does need a recovery. 1,000 random seeds do not reach that defect, so `TestWatermarkOutlastsAnUnfinishedClaim` scripts it.

After the fixes, simulator seeds 900,000 to 903,999 and the 1,000 fixed seeds pass.

## Wrong guess

`createDeferredWatermark` counts old messages without a poll, so a witness that was erased since seemed to count. It does
not: another counted peer knows that witness's later generation. The test that was meant to fail is kept.

## What stays

- A restart of the replica with the slow clock in a bare majority still omits an interval (entry 111).
- A jump of the primary's monotonic clock moves its peers' clocks too, until their next messages.
