# 7700: Verdicts of the leads of 0.5

Model-run tests of 0.5 left 14 leads, which had been read or seen once. "Earlier" means that the named entry settled the part, and that it was not tried again.
The runs on real processes shared an overloaded machine, so their durations are upper bounds.

| Lead | Part | How it was tried | Verdict | Entry or test |
| --- | --- | --- | --- | --- |
| 1 | A lost state hash is logged as confirmed | Earlier, by reading | No trigger remains | 6001, 6002, 7204 |
| 1 | A replica never compares the digest in its log | Earlier | Real, fixed | 7204 |
| 2 | A removal that a fork cancels still ends the member's stores | Earlier, **only by reading** | Real, without a loss; unchanged | 6107 |
| 2 | A fenced process becomes a founder | Earlier | Real, fixed | 6107 |
| 3 | `archive import` and `restore` take a page for a stored object | Earlier | Real, fixed | 6200 |
| 3 | A promotion omits a starting replica | Earlier | Same code, fixed | 6101 |
| 3 | `empty-ranges.json` outlasts a fork | Earlier | Real, fixed | 6000 |
| 3 | The end of a snapshot is unchecked | Earlier | Real, fixed | 6011 |
| 4 | In an upgraded cluster a restore changes offsets without a refusal | Its test, again | Real, fixed | 6213, `TestCatalogShowsAnOpBeforeAForkWhoseParentHasNoFiles` |
| 4 | The sweep forgets ended holds early | A new test: 8 runs of 9,000 holds in a full table, with wrong client clocks. It fails if the refusal ends 2 s early. | No bug found. The sweep frees records early by design, and their IDs are then refused. | `TestFullTableRefusesEachRedeliveryForAnHourAcrossCorrections` |
| 4 | A restore drops the flag for default changes | Its test, again | Real, fixed | 6009 |
| 5 | A lost log file releases checkpoints before its refill | Earlier | Real, fixed | 6310 |
| 5 | A deleted `checkpoint-chunks` goes unnoticed | Earlier | Real, fixed | 6309 |
| 6 | The cache of maps outlasts a suspension | Its test, again | Real, fixed | 6413 |
| 6 | One fast wall clock suspends all holds | Its test, again | Real, fixed | 6046 |
| 7 | An import joins a new seat to an omitted one | Its test, again | Real, fixed | 6414 |
| 7 | The limit of one hour | An existing test at 3,599 and 3,600 s, and the new one of lead 4 | No bug found | `TestEndedHoldStaysEndedForAnHour` |
| 7 | The limit of 30 days | A new test, from the first and the last second of a day | No bug found | `TestOperationIDOfADeletedShowLastsFrom30To31Days` |
| 7 | A full `ended_holds` | The test of lead 4, and the existing ones | One bug, fixed earlier; no further one | 6419, `TestFullTableForgetsDatedIDsAndRefusesThem` |
| 7 | A backward `correct-time` | Both new tests, by 1 s to a year, on the state machine | No bug found | As above. `test/operations/clock_test.go` runs the command. |
| 7 | The wrap of `sequence`, in the state machine | A new test across 2^32, with restarts | No bug found | `TestSequenceWrapsAround` |
| 7 | The same, in the labels of a snapshot | Reading, and a test of the sequence's age | Real, fixed | 7701 |
| 7 | The same, in a keyed import | **Only by reading** | Unconfirmed. While an upgrade prevents key lookups, a retry 2^31 events later would run again instead of getting 503. | None |
| 8 | The dropped `TrustedMask` | Real processes: 0.4 trusts two old disks, commits 0 to 12 requests, and is upgraded; the diverged replica returns | No bug found. It exits as with 0.4, and after a reboot all wait as with 0.4. Many views in between were not tried. | None |
| 8 | The dropped `IsUnconfirmedCopy` | Real processes with a flipped bit | **A wrong answer, open** | 7702 |
| 8 | The dropped `HasUnagreedResults` | **Not tried by itself** | Unknown. It guards the same kind of copy. | 7702 |
| 8 | An uncommitted op with new rules stops a reverted replica | Its tests, again | Real, partly open | 6080, 7602 |
| 9 | `Node.Submit` with another context skips limits and revocation | Its test, again | Real, fixed | 6500 |
| 9 | A consumer calls `/v1/state` | Earlier | Real, fixed | 6512 |
| 9 | A library ignores `--max-held-seats` | Its test, again | Real, fixed | 6500 |
| 9 | A clock step past `--expires` leaves connections open | Its test, again | Real, fixed | 6511 |
| 10 | A consumer blocks the admin listeners | Real processes, 140 connections per node | Fixed: the revocation and a map succeed | 6506 |
| 10 | A second operator's plain `renew` or `replace-authority` trusts a revoked key | Real processes, each command | Fixed | 6504 |
| 10 | An extended expiry finds `--max-sessions` used up | Real processes, with a running and with a paused client | No bug found | 6508 |
| 10 | TypeScript clients miss the replacement of all voters | Real processes, 8 clients | Fixed: no gap above 1.2 s | 6005 |
| 10 | They stay at a frozen gateway after its crash loop | Real processes, 8 clients | Fixed: no gap above 0.4 s | 6006 |
| 11 | One refusal stops a client from `New` | Earlier | Real, fixed | 6606 |
| 11 | One refusal ends `AppendWithKey` | Its test, again | Real, fixed | 6607 |
| 11 | A TypeScript subscription fails at status 429 | Earlier | Real, fixed | 6608 |
| 12 | Status 403 of S3 is no write-once store | A new test with a mock server | Real, fixed | 7703 |
| 12 | A stalled store delays reads of a healthy one | A new test | Real, open | 7704 |
| 12 | A rollback waits for a stalled checkpoint write | The simulator, with a control | Real, open | 7704 |
| 12 | A corrupt checkpoint loads every header | A new test; the memory was not measured | Real, open | 7704 |
| 13 | A seal during a change of the members needs all voters | A new test of the protocol, with a control | Real, open | 7704 |
| 13 | A second process on a copied disk changes the view | Real processes, with a control | Real, open | 7705 |
| 13 | `verify` calls a full disk corrupt | A new test that fills the disk at each block | Real, fixed | 7706 |
| 13 | `bench --config` is silent for 90 s | Earlier | Real, fixed | 6081, 7604 |
| 14 | `recreate_all` is slow and ends a subscription (K62) | `test/promises`, three times | 17 to 22 s, and no violation. The replicas stop one after another, and a subscription without a majority fails as documented. The time was not traced further. | None |
| 14 | Idle HTTP connections get a 503 (K62) | Real processes | Intended, and in the HTTP reference | 1281 |
| 14 | Unexplained stalls and memory with 100 million seats, a slow change of the primary, a late repair (K63) | **Not tried:** it needs an idle machine | Unknown | None |
| 14 | A backup that reaches only the primary refuses maps (K64) | Real processes, and the simulator | Real, open. Its node answers correctly, after 3 s. | 7704 |
| 14 | A list of over 5 million tickets times out (K64) | **Not tried** | A stated limit | None |
| 14 | The archive lags at the disk's bandwidth (K65) | **Not tried:** it needs an idle disk | Unknown | None |
| 14 | A temporary S3 key is never refreshed (K65) | **Not tried** | A stated limit: a new key needs a restart | None |
| 14 | With a session timeout of 1 s, clients wait 19 s after a restart of all | Real processes: 12 clients, 5 restarts, saturated CPUs | The longest wait was 11 s, with a restart of up to 4.5 s; it was not traced. Sessions expired, as that setting asks. No acknowledged event was lost or repeated. | None |
