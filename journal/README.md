# Journal

Each entry records one problem as it stood then: the options, the measurements and what failed. Where entries disagree, the
[manual](../docs/README.md) describes the present. This directory has the design decisions, and this index lists all of them.
[`bugs/`](bugs) has the bug reports, and [`checks/`](checks) the reviews, trials and measurements of releases. Numbers are unique across the three.

## Where the time goes

[The tour of 0.6 on one machine](checks/7021-where-the-time-goes.md),
[0.6 at full size](10020-time-profile-of-0.6.md),
[0.7 with parallel evaluation](10250-time-profile-after-parallel-evaluation.md)

## Replication

[Log views](001-log-view-from-the-head.md),
[old disks](002-old-disk-rule.md),
[generations](110-generations.md),
[fencing](166-fencing.md),
[seals](167-sealed-stop.md),
[bootstrap](165-bootstrap-and-history.md),
[forced quorums](2060-forced-quorums.md),
[membership](3120-membership-epochs.md),
[member changes in a tour](checks/5050-member-changes-in-a-tour.md),
[recovery with one voter absent](4140-recovery-with-one-absent.md),
[two steps of a recovery](5200-recovered-before-verified.md),
[the last seeds](checks/5250-seeds-of-the-release.md),
[a standby region](4000-standby-region.md),
[system ops](2000-system-ops.md),
[fan-out](006-pack-fan-out.md),
[forwarding](188-pack-forwarding.md),
[congestion control](003-congestion-control.md),
[latency of a replica](005-replica-latency.md),
[packet rate](007-packet-rate.md),
[a primary without gateways](112-primary-without-gateways.md) (superseded by [188](188-pack-forwarding.md)),
[progress of forwarded packs](270-progress-of-forwarded-packs.md),
[keep-alives](187-link-keep-alive.md),
[components of a replica](445-components-of-a-replica.md),
[options for the bugs of forks](7108-options-for-the-open-fork-bugs.md),
[a lease from the standbys, which failed](8109-lease-from-the-standbys.md)

## Failover

[Failure detection](205-failure-detection.md),
[a slow primary](206-slow-primary.md),
[slow backups](209-slow-backups.md),
[one health state](446-one-health-state.md),
[catching up](251-catching-up-under-load.md),
[catching up in execution](3020-catching-up-in-execution.md),
[avoiding rollbacks](207-avoiding-rollbacks.md),
[packet loss between nodes](208-packet-loss-between-nodes.md),
[between machines](460-loss-between-machines.md),
[probation](267-probation.md),
[stalls](421-stalls.md),
[the spool](961-spooled-catch-up.md),
[a contended primary](10144-contended-primary.md),
[a stalled disk](10143-stalled-disk.md)

## Time

[Logged time](111-logged-time.md) (superseded by [186](186-elapsed-time.md)),
[elapsed time](186-elapsed-time.md),
[long gaps](250-clock-bounds-and-long-gaps.md),
[clock checks](2070-every-replica-checks-its-clock.md),
[reboots and pauses](2300-rebooted-wall-clocks-and-a-pause.md)

## Execution

[Before the commit](120-speculative-execution.md),
[on backups too](2301-backups-execute-before-the-commit.md),
[results of a majority](2050-results-of-a-majority.md),
[compiled commands](121-compiled-commands.md),
[prefetching between requests](3000-prefetch-pipeline.md),
[direct paths for a tour](3001-class-commands.md),
[the mass expiry](5120-mass-expiry.md),
[the rate and the memory of the pipelined tour](5121-pipelined-tour.md),
[prepares paced by execution](4070-prepares-paced-by-execution.md),
[the cost of named seats](checks/4071-cost-of-named-seats.md),
[the admission stage](123-admission-stage.md),
[snapshots](032-snapshots.md),
[work budget](231-request-work-budget.md),
[prefetching](022-inventory-prefetch.md),
[its speed](033-execution-speed.md),
[the cost of a request](155-request-cost.md) (superseded by [231](231-request-work-budget.md)),
[apply on the tour](2221-apply-on-the-tour.md),
[attempts at it](2231-apply-on-the-tour.md),
[limits of pipelined clients](125-pipelined-limits.md),
[as deployed](212-pipelined-rate.md),
[with one uplink](315-pipelined-rate.md),
[with background writes](412-pipelined-rate.md),
[parallel evaluation](10000-parallel-execution.md),
[cheap writes](10160-cheap-writes.md),
[the time profile after the parallel evaluation](10250-time-profile-after-parallel-evaluation.md),
[reads of a contradicted state](10141-reads-of-a-contradicted-state.md)

## Sessions and keys

[Storage](034-session-storage.md),
[writes without a key](163-http-writes-without-a-key.md),
[deadlines](240-write-deadlines.md),
[one pool of keys](2260-one-pool-of-keys.md),
[full tables](162-full-session-and-key-tables.md) (superseded by [2260](2260-one-pool-of-keys.md)),
[key reserves](241-key-reserves.md) (superseded by [2260](2260-one-pool-of-keys.md)),
[session buckets](242-session-buckets.md),
[dated requests, which failed](8306-dated-requests.md)

## Log and checkpoints

[Write mode](040-wal-write-mode.md),
[log format](041-log-format.md),
[several writes in flight](311-log-writes-in-flight.md),
[the log reserve](193-log-reserve.md),
[the disk's bandwidth](5140-disk-bandwidth.md),
[checkpoint store](042-checkpoint-store.md),
[pacing](310-checkpoint-pacing.md),
[the tail of the on-sale](3040-tail-of-the-on-sale.md),
[the on-sale against version 0.3](checks/5160-on-sale-against-the-earlier-release.md),
[the tail of the tour](4050-tail-of-the-tour.md),
[large checkpoints](3021-large-checkpoints-in-turn.md),
[returning replicas](4090-returning-replicas.md),
[faults at the peak](5180-faults-at-the-peak.md),
[confirmed checkpoints](2051-confirmed-checkpoints.md),
[a log that blocks its state transfer](5020-log-that-blocks-its-state-transfer.md),
[catalog](2030-catalog.md),
[writes from huge pages](124-huge-page-writes.md),
[durable writes](170-durable-writes.md),
[retention per disk](173-retention-per-disk.md),
[the preallocator](312-preallocator.md),
[packages](442-storage-packages.md)

## Archive and feed

[Change feed](043-change-feed.md),
[checked replays](2115-checked-replays.md),
[restore](171-archive-and-restore.md),
[the expected end](2040-expected-end.md),
[restores and prunes in the catalog](2041-restore-and-prune-in-the-catalog.md),
[one uploader](2320-one-uploader.md),
[retention](3100-archive-retention.md),
[deletion of other histories](4130-a-cluster-deletes-only-its-history.md),
[faults in restored clusters](4131-faults-in-restored-clusters.md),
[a restore to before a fork](5100-restore-before-a-fork.md),
[a review of discards and restores](checks/5240-review-of-discards-and-restores.md),
[lost log files](3101-lost-log-files.md),
[restore rate](3102-restore-rate.md),
[S3](2400-s3-stores.md),
[memory of replays](113-replay-memory.md),
[replay bases](175-replay-bases.md),
[delivery at the commit](177-delivery-at-commit.md),
[the feed between machines](303-feed-between-machines.md),
[refills](6300-stores-are-refilled.md),
[removals](6301-one-guard-of-removals.md),
[the scrub](6308-scrub.md),
[calls in another process](7607-archive-calls-in-another-process.md),
[the archive's package](10120-archive-package.md),
[a rebuilt base](10121-rebuilt-base.md),
[the default start](10122-default-start.md),
[versioned buckets](10123-versioned-buckets.md),
[a lagging source](10124-lagging-feed-source.md)

## Gateways

[Registration](3171-registered-gateways.md),
[event loop](050-event-loop.md),
[one uplink per gateway](300-one-uplink.md),
[the pack interval](301-pack-interval.md),
[packing](051-packing-policy.md),
[pack layout](030-trailer-layout.md),
[compression](031-pack-compression.md),
[fair scheduler](2340-fair-scheduler.md),
[its target](3080-shorter-queue-in-a-flood.md),
[the HTTP pacer](3081-http-pacer.md),
[whole runs of the floods](checks/5080-acceptance-of-the-floods.md),
[packing against a timer](009-packing-policy.md),
[CPU time](052-gateway-cpu.md),
[the highest rate](293-gateway-rate.md),
[a gateway that cannot send](054-gateway-that-cannot-send.md),
[seat prediction](122-seat-prediction.md),
[the first pack interval](194-pack-interval.md) (superseded by [301](301-pack-interval.md)),
[background writes](410-background-writes.md),
[the gain of each mechanism](422-mechanisms-of-the-request-path.md),
[parts that stay](414-parts-that-stay.md),
[overload](141-overload.md),
[handshakes in an overload](144-handshake-overload.md),
[handshakes on the loop](292-handshakes-on-the-loop.md),
[confirms in an overload](245-confirms-in-an-overload.md),
[a saturated gateway](291-saturated-gateway.md),
[the plateau of replies](211-reply-plateau.md),
[overload control](10080-overload-control.md)

## Clients and transports

[Frames](060-client-frames.md),
[standby connections](200-hedging.md),
[client policy](280-client-policy.md),
[TypeScript](066-typescript-client-design.md),
[datagrams](053-datagram-transport.md),
[the default transport](195-default-transport.md),
[TLS records](210-record-layer.md),
[resumption](420-resumption.md),
[the client core](061-client-core.md),
[timeouts](184-client-timeouts.md),
[who decides a move](281-who-decides-a-move.md),
[loss recovery](290-datagram-loss-recovery.md),
[limits of a resumption](470-limits-of-a-resumption.md)

## HTTP

[The API](063-http-api.md),
[its server](2242-http-server.md) (superseded by [10060](10060-http-on-loops.md)),
[its CPU time](3062-http-cpu.md) (superseded by [10060](10060-http-on-loops.md)),
[its allocations](4111-http-allocations.md),
[reads in an overload](5220-reads-in-an-overload.md),
[the gateway's CPU targets](5221-gateway-cpu-targets.md),
[a gateway's CPU time in a tour](3061-gateway-cpu-in-a-tour.md),
[seat maps](232-seat-maps.md),
[snapshots of lists](2022-list-snapshots-in-steps.md),
[cached views](2240-cached-views.md),
[labels](2241-labels-in-one-request.md),
[the CPU time of a write](294-http-cpu.md),
[attempts at it](2251-http-cpu-attempts.md),
[the CPU time of seat maps](451-seat-map-cpu.md),
[fences](6600-late-http-attempt.md),
[its event loops](10060-http-on-loops.md),
[its collapse](10061-http-collapse.md)

## Inventory

[Layout](020-inventory-layout.md),
[expiry](021-hold-expiry.md),
[import](023-manifest-import.md),
[imports beside an operator](2023-imports-and-operators.md),
[raising limits](157-raising-limits.md),
[classes](222-classes-and-allocations.md),
[deleting shows](230-show-deletion.md),
[best available in a show](2220-best-available-in-a-show.md),
[the first deletion](156-show-deletion.md) (superseded by [230](230-show-deletion.md)),
[seat order](260-seat-order-and-indexes.md),
[doubtful adjacency](261-doubtful-adjacency.md),
[conflicts of an import](10200-conflicts-of-an-import.md),
[versioned rules](453-inventory-structure.md),
[pools in a search](10042-pools-in-a-show-search.md),
[anonymous holds](10043-anonymous-holds.md)

## Orders and retries

[Tombstones](151-tombstones.md),
[the identity of a sale](220-identity-of-a-sale.md),
[whole reservations](223-whole-reservations.md),
[their transfer](2020-whole-transfer.md),
[the quota of tombstones](221-tombstone-quota.md),
[labels of deleted shows](2021-pinned-labels.md),
[ended holds](2010-ended-holds.md),
[their memory in a long sale](3063-memory-of-a-long-sale.md),
[their limit](2261-ended-holds-at-their-limit.md),
[final rejections](8300-final-rejections.md),
[second payments](10040-second-payments.md),
[voids](10041-voids.md),
[pools in a search](10042-pools-in-a-show-search.md),
[anonymous holds](10043-anonymous-holds.md),
[one rule for `already_applied`](10100-one-rule-for-already-applied.md)

## Access

[Credentials](080-client-credentials.md),
[channels](224-sales-channels.md),
[actors](2262-actors.md),
[the signed registry](2360-signed-registry.md),
[forged resets and revoked keys](3082-resets-revoked-keys-and-early-scans.md),
[revocation](183-access-and-revocation.md),
[revocations over the peer port](8501-revocations-over-the-peer-port.md)

## Operation

[Admin listener](081-admin-listener.md),
[health probe](180-health-probe.md),
[rolling restart](083-rolling-restart.md),
[version handshake](185-version-handshake.md),
[supported releases](2080-only-the-previous-release.md),
[log output](181-log-output.md),
[slow DNS](182-slow-dns.md),
[minimum versions](10140-minimum-versions.md)

## Library

[Public interface](430-public-interface.md),
[determinism errors](432-determinism-errors.md),
[names of arrays](2072-array-names.md),
[event log offsets](436-event-log-offsets.md),
[a node in another process](431-library-and-process.md),
[a client without an application](435-logclient.md),
[speed of the event log](437-event-log-speed.md),
[the simulator for any application](440-simulator-workloads.md),
[naming a determinism error](441-naming-determinism-errors.md)

## Integrations

[PostgreSQL sink and feed filters](3170-postgresql-sink.md),
[libraries of the Python and Java clients](3150-http-client-libraries.md),
[their retries](3151-http-client-retries.md),
[conformance suite](3152-conformance-suite.md),
[their overload control](10101-overload-in-the-python-java-and-typescript-clients.md)

## Latency and the runtime

[Thread placement](004-thread-placement.md),
[page faults](010-page-faults.md),
[garbage collection](011-garbage-collection.md),
[collections at the peak](313-collections-at-peak.md),
[the mmap lock](450-mmap-lock.md),
[the floor between machines](302-floor-between-machines.md),
[a lone request](314-lone-request.md),
[polling for it](403-lone-request.md),
[latency at the peak](402-peak-latency.md),
[the on-sale's highest rate](411-on-sale-rate.md)

## Testing

[Simulator](095-simulator.md),
[faults in restored clusters](4131-faults-in-restored-clusters.md),
[promise checker](100-promise-checker.md),
[checking every answer](070-checking-every-answer.md),
[tour workloads](2130-tour-workloads.md),
[time around the load, and gaps](3060-time-around-the-load.md),
[allocations of an HTTP call](4111-http-allocations.md),
[histories over HTTP](5000-histories-over-http.md),
[a check of recoveries and histories](checks/5110-check-of-recoveries-and-histories.md),
[calls on three venues](checks/4112-calls-on-three-venues.md),
[the promises of 0.5](checks/4170-check-of-the-promises.md),
[issues without a fix](checks/2081-issues-without-a-fix.md),
[power loss](082-power-loss-injection.md),
[the generator's CPU time](071-generator-cpu.md),
[its cache misses](295-generator-cache-misses.md),
[distributed runs](072-distributed-mode.md),
[tuning the peers](090-peer-tuning.md),
[checks of a whole tour](2280-checks-of-a-whole-tour.md),
[spare capacity](2281-spare-capacity-of-the-benchmark.md),
[calls with timeouts](10021-calls-with-timeouts.md),
[CPUs of a local run](10022-cpus-of-a-local-run.md),
[the generator's sockets](10023-generator-sockets.md),
[processes in the report](10024-processes-in-the-report.md)

## Measurements and checks of 0.5

[The figures of the release](checks/5300-figures-of-the-release.md),
[the tour on separate machines](checks/4200-tour-on-separate-machines-again.md),
[Aeron Cluster](checks/3041-aeron-on-a-fast-host.md),
[calls on three venues](checks/4112-calls-on-three-venues.md),
[the promises](checks/4170-check-of-the-promises.md),
[forks, prunes and the upgrade](checks/5070-check-of-forks-prunes-and-the-upgrade.md),
[the release](checks/5310-check-of-the-release.md),
[membership](checks/4020-independent-check-of-membership.md),
[the standby region](checks/4150-check-of-the-standby-region.md),
[the archive's retention](checks/4030-check-of-the-archive-retention.md),
[the HTTP parser and other late changes](checks/5040-check-of-the-late-changes.md),
[the sink and the clients](checks/3180-check-of-the-sink-and-the-clients.md),
[the manual](checks/4180-check-of-the-manual.md),
[the speed work](checks/4040-check-of-the-speed-work.md)
