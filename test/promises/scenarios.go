package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// scenario is a fault that runs only by name, because it is slow or needs its own configuration.
type scenario struct {
	inject                                    func(*injector)
	settings                                  []string
	needsVolumes                              bool
	needsTLS, needsWorkers                    bool
	needsStandbys, needsArchive, needsRelease bool
	// pausesSales marks a scenario without standbys whose fork may pause the sales.
	pausesSales bool
	// isLong moves a scenario from TestScenarios to .ci/promises.
	isLong bool
	// avoidsEmbeddedGateways connects all clients to the standalone gateways.
	avoidsEmbeddedGateways bool
	// needsPriority is for a scenario that forbids a view change. A primary that other processes starve of CPU time
	// rightly loses its role, so the nodes and their proxies get the highest scheduling priority if permitted.
	needsPriority bool
}

const (
	connectionLimit = 64
	sessionTimeout  = 3 * time.Second
	// maxResidentBytes is far above the documented queue limits, and below what a flood submits.
	maxResidentBytes = 1 << 30
)

var scenarios = map[string]scenario{
	"connection_limit": {inject: (*injector).restartAtConnectionLimit,
		settings: []string{"gateway.max_connection_count=" + strconv.Itoa(connectionLimit)}},
	"no_server":         {inject: (*injector).requireDeadlineError},
	"single_client":     {inject: (*injector).measureSingleClient},
	"saturating_client": {inject: func(f *injector) { f.floodDuring(1, f.requireSustainedService) }},
	"overload": {inject: func(f *injector) {
		f.floodDuring(32, f.requireSustainedService)
	}, settings: []string{"gateway.max_queue_bytes=512KiB"}},
	"shedding":            {inject: (*injector).shedDuringFaults, settings: []string{"gateway.max_queue_bytes=512KiB"}},
	"diverged_primary":    {inject: (*injector).rejoinDivergedPrimary, settings: []string{"retention_bytes=32MiB"}},
	"restart_at_peak":     {inject: (*injector).restartBackupAtPeak, settings: []string{"retention_bytes=32MiB"}},
	"gateway_cannot_send": {inject: (*injector).cutGatewayOutput},
	"unreachable_primary": {inject: (*injector).cutGatewaysFromPrimary, avoidsEmbeddedGateways: true,
		needsPriority: true},
	"new_addresses": {inject: (*injector).changeAddresses},
	"slow_disks":    {inject: (*injector).throttleDisks, needsVolumes: true},
	"stalled_disk": {inject: (*injector).stallPrimaryDisk, needsVolumes: true,
		settings: []string{"limits.session_idle_timeout=" + sessionTimeout.String()}},
	"full_disk": {inject: (*injector).fillDisks, needsVolumes: true,
		settings: []string{"retention_bytes=1GiB"}},
	"write_deadline":  {inject: (*injector).pauseBeyondDeadline},
	"lossy_datagrams": {inject: (*injector).loseDatagrams, settings: []string{"gateway.loop_count=4"}},
	"resumption":      {inject: (*injector).resumeConnections, needsTLS: true},
	"grow_and_shrink": {inject: (*injector).growAndShrink, needsTLS: true},
	"striped_feed":    {inject: (*injector).failStripedFeed, settings: []string{"retention_bytes=1GiB"}},
	"evaluation":      {inject: (*injector).evaluateDuringFaults, needsWorkers: true},
	"power_loss": {
		inject: (*injector).cutPowerRepeatedly, needsVolumes: true, settings: []string{"retention_bytes=64MiB"},
	},
	"trust_intact_disks": {inject: (*injector).forceQuorumOfIntactDisks, isLong: true},
	"trust_old_disks":    {inject: (*injector).forceQuorumOfOldDisks, pausesSales: true, isLong: true},
	"lost_region":        {inject: (*injector).promoteAfterLoss, needsStandbys: true, isLong: true},
	"isolated_region":    {inject: (*injector).promoteDuringPartition, needsStandbys: true, isLong: true},
	"switch_regions":     {inject: (*injector).switchRegions, needsStandbys: true, isLong: true},
	"prune": {inject: (*injector).pruneArchive, needsArchive: true, isLong: true,
		settings: []string{"retention_bytes=24MiB"}},
	"retention": {inject: (*injector).expireArchive, needsArchive: true, isLong: true,
		settings: []string{"retention_bytes=24MiB", "archive_retention=" + archiveRetention.String()}},
	"upgrade": {inject: (*injector).upgradeNodes, needsRelease: true, isLong: true},
	"spooled_catch_up": {
		inject:   (*injector).catchUpThroughSpool,
		settings: []string{"retention_bytes=1GiB", "replica.checkpoint_interval_bytes=512MiB"},
	},
}

// pauseBeyondDeadline leaves writes in the sockets of the replicas and of one gateway for longer than writeDeadline.
func (f *injector) pauseBeyondDeadline() {
	f.pauseDuring(func() {
		ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
		defer cancel()
		for range 64 {
			caller := f.load.newHTTPCaller(f.load.newGenerator())
			events := caller.events.drawRequest(false)
			key := events[0].ReservationID.String()
			f.load.load.Go(func() { f.load.addRequest(caller.postRequest(ctx, key, events, false)) })
		}
		sleepFor(f.ctx, writeDeadline+3*time.Second)
		f.recordOutage()
	}, append([]int{f.drawGateway()}, f.replicas...)...)
}

// restartAtConnectionLimit restarts a replica while more clients than it accepts keep reconnecting,
// and while silent connections occupy the peer ports of the others.
func (f *injector) restartAtConnectionLimit() {
	for _, index := range f.endpoints.memberIndexes {
		addresses, config := f.endpoints.Replicas[index], f.load.getClientConfig()
		config.Addresses = []string{addresses.Client}
		for range 2 * connectionLimit {
			session, err := f.load.newSession(config)
			f.setError(err)
			if err != nil {
				return
			}
			defer func() {
				ctx, cancel := context.WithCancel(f.ctx)
				cancel()
				_ = session.Shutdown(ctx) // It returns the error of ctx.
			}()
		}
		for range 600 {
			connection, err := net.Dial("tcp", addresses.Peer)
			f.setError(err)
			if err != nil {
				return
			}
			defer connection.Close()
		}
	}
	f.stopNodes(syscall.SIGKILL, f.replicas[0])
	f.startNodes(f.replicas[0])
	// The status is degraded as long as a node refuses clients.
	f.setError(waitUntil(f.ctx, "every replica votes, and connection limits are the only problems", func() bool {
		status := f.getStatus()
		f.verifyProcesses()
		limitCount := strings.Count(strings.Join(status.Problems, "\n"), "refuses new clients")
		return status.VoterCount == f.replicaCount && len(status.Problems) == limitCount || f.err != nil
	}))
	f.requireService()
}

func (f *injector) requireDeadlineError() {
	config := f.load.getClientConfig()
	config.RequestTimeout = time.Second
	session, err := f.load.newSession(config)
	f.setError(err)
	if err != nil {
		return
	}
	defer session.Close()
	f.stopNodes(syscall.SIGKILL, f.replicas...)
	err = f.load.submitRequest(f.ctx, session, f.load.newClientIndex(), f.load.newGenerator().addMarker(nil))()
	if !errors.Is(err, context.DeadlineExceeded) {
		f.setError(errors.Join(errors.New("expected context.DeadlineExceeded without replicas"), err))
	}
	f.recordOutage()
}

// measureSingleClient logs the latency of sequential requests. Use it with a low -rate.
func (f *injector) measureSingleClient() {
	session, err := f.load.connectSession(f.ctx, f.load.getClientConfig())
	f.setError(err)
	if err != nil {
		return
	}
	defer session.Close()
	clientIndex, events := f.load.newClientIndex(), f.load.newGenerator()
	latencies := make([]time.Duration, 300)
	for index := range latencies {
		start := time.Now()
		f.setError(f.load.submitRequest(f.ctx, session, clientIndex, events.drawRequest(true))())
		latencies[index] = time.Since(start)
	}
	slices.Sort(latencies)
	log.Printf("one synchronous client: median %v, maximum %v", latencies[len(latencies)/2],
		latencies[len(latencies)-1])
}

// floodDuring runs action while clientCount clients keep their queues full of incompressible
// requests. These name a show that does not exist, and are not recorded.
func (f *injector) floodDuring(clientCount int, action func()) {
	f.floodWithHolds(clientCount, func(draws *generator, seats reservation.Seats) reservation.Event {
		return reservation.NewHold(seats, draws.newID(seats), draws.newID(seats), 1)
	}, action)
}

func (f *injector) floodWithHolds(
	clientCount int, drawHold func(*generator, reservation.Seats) reservation.Event, action func(),
) {
	ctx, cancel := context.WithCancel(f.ctx)
	var flooders sync.WaitGroup
	var requestCount atomic.Int64
	for range clientCount {
		config := f.load.getClientConfig()
		config.MaxPendingCount = 128
		session, err := f.load.newSession(config)
		f.setError(err)
		if err != nil {
			break
		}
		draws := f.load.newGenerator()
		flooders.Go(func() {
			defer session.Close()
			events := make([]reservation.Event, client.MaxEventCount)
			seats := reservation.Seats{Show: f.load.show - 1, Quantity: 1}
			for ctx.Err() == nil {
				for index := range events {
					events[index] = drawHold(draws, seats)
				}
				session.submitEvents(ctx, &request{Events: events})
				requestCount.Add(1)
			}
		})
	}
	f.isFlooded = true
	action()
	f.isFlooded = false
	residentBytes := f.getPeakResidentBytes()
	cancel()
	flooders.Wait()
	log.Printf("flood of %d MiB; the largest node peaked at %d MiB",
		requestCount.Load()*client.MaxEventCount*reservation.EventSize>>20, residentBytes>>20)
	if residentBytes > maxResidentBytes {
		f.setError(fmt.Errorf("a node used %d bytes of memory, expected at most %d", residentBytes, maxResidentBytes))
	}
}

var peakResidentPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

func (c *cluster) getPeakResidentBytes() (peakBytes int) {
	for _, running := range c.nodes {
		if running.process == nil {
			continue
		}
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", running.process.Pid))
		if match := peakResidentPattern.FindSubmatch(text); match != nil {
			kibibyteCount, _ := strconv.Atoi(string(match[1]))
			peakBytes = max(peakBytes, kibibyteCount<<10)
		}
	}
	return peakBytes
}

func (f *injector) requireSustainedService() {
	for start := time.Now(); time.Since(start) < 5*time.Second && f.err == nil; {
		f.requireService()
	}
}

// waitForTruncation returns when no replica but absentIndex retains the ops that exist now.
func (f *injector) waitForTruncation(absentIndex int) {
	headOp := f.getStatus().getMaxHeadOp()
	f.setError(waitUntil(f.ctx, fmt.Sprintf("op %d is truncated", headOp), func() bool {
		truncatedCount := 0
		for index, replica := range f.getStatus().Replicas {
			if index != absentIndex && replica.Status.Replica.OldestOp > headOp {
				truncatedCount++
			}
		}
		return truncatedCount == f.replicaCount-1
	}))
}

func (f *injector) rejoinDivergedPrimary() {
	f.partitionNodes(f.replicas[:1], f.replicas[1:])
	f.requireService()
	f.stopNodes(syscall.SIGKILL, f.replicas[0])
	f.floodDuring(1, func() { f.waitForTruncation(f.replicas[0]) })
}

func (f *injector) restartBackupAtPeak() {
	f.floodDuring(4, func() {
		f.stopNodes(syscall.SIGKILL, f.replicas[1])
		f.waitForTruncation(f.replicas[1])
		f.startNodes(f.replicas[1])
		f.waitUntilHealthy()
	})
}

// changeAddresses moves every replica to another host. The gateways keep running and reload their files.
func (f *injector) changeAddresses() {
	f.crashMachines(f.replicas...)
	content, err := os.ReadFile(f.getPath("cluster.toml"))
	f.setError(err)
	text := string(content)
	for _, addresses := range f.endpoints.Replicas {
		host, _, _ := net.SplitHostPort(addresses.Peer)
		octet, _ := strconv.Atoi(strings.TrimPrefix(host, f.subnet+"."))
		text = strings.ReplaceAll(text, host+":", fmt.Sprintf("%s.%d:", f.subnet, octet^128))
	}
	f.setError(os.WriteFile(f.getPath("cluster.toml"), []byte(text), 0o600))
	f.replaceProxies()
	f.load.endpoints.Store(f.endpoints)
}

// freezeDuring blocks every write to the replicas' file systems while action runs.
func (f *injector) freezeDuring(action func(), indexes ...int) {
	for _, index := range indexes {
		f.runCommand("fsfreeze", "--freeze", f.volumes[index])
		defer f.runCommand("fsfreeze", "--unfreeze", f.volumes[index])
	}
	action()
}

func (f *injector) throttleDisks() {
	f.floodDuring(32, func() {
		for range 10 {
			f.freezeDuring(func() { sleepFor(f.ctx, time.Second) }, f.replicas...)
			sleepFor(f.ctx, 50*time.Millisecond)
		}
	})
}

func (f *injector) stallPrimaryDisk() {
	f.freezeDuring(func() {
		sleepFor(f.ctx, 2*sessionTimeout)
		f.requireService()
	}, f.replicas[0])
	f.requireService()
	if count := f.load.expiredCount.Load(); count > 0 {
		f.setError(fmt.Errorf("%d requests of active clients failed with ErrSessionExpired", count))
	}
}

// fillDisks fills every file system until a majority reports it, kills the primary, and frees the space.
func (f *injector) fillDisks() {
	f.floodDuring(1, func() {
		for _, volume := range f.volumes {
			filler, err := os.Create(filepath.Join(volume, "filler"))
			f.setError(err)
			if err != nil {
				return
			}
			for offset, size := int64(0), int64(64<<20); size >= 4096; {
				if syscall.Fallocate(int(filler.Fd()), 0, offset, size) == nil {
					offset += size
				} else {
					size /= 2
				}
			}
			filler.Close()
		}
		f.setError(waitUntil(f.ctx, "full disks stop the service", func() bool {
			status := f.getStatus()
			return status.Health == "unavailable" && strings.Contains(string(status.text), "no space left")
		}))
	})
	f.stopNodes(syscall.SIGKILL, f.replicas[0])
	for _, volume := range f.volumes {
		f.setError(os.Remove(filepath.Join(volume, "filler")))
	}
}

// cutGatewaysFromPrimary leaves a primary that its backups reach and no client does. The gateways must
// forward through the backups.
func (f *injector) cutGatewaysFromPrimary() {
	isOneWay := f.random.IntN(2) == 0
	for index := range gatewayCount {
		gateway := []int{f.replicaCount + index}
		f.cutLinks(gateway, f.replicas[:1])
		if !isOneWay {
			f.cutLinks(f.replicas[:1], gateway)
		}
	}
	f.requireService()
	f.requireSustainedService()
	status, forwardingCount := f.getStatus(), 0
	for _, gateway := range status.Gateways {
		if gateway.Status.Gateway.IsForwarding {
			forwardingCount++
		}
	}
	if f.findNode(status.Primary) != f.replicas[0] || forwardingCount != gatewayCount || status.Health != "degraded" {
		f.setError(fmt.Errorf("status is %q, %d gateways forward to %q; expected degraded, %d and replica-%d",
			status.Health, forwardingCount, status.Primary, gatewayCount, f.replicas[0]))
	}
}

// cutGatewayOutput leaves a gateway that hears the primary but cannot reach it, as behind a path MTU
// black hole. A client of that gateway must move to another.
func (f *injector) cutGatewayOutput() {
	var isCut atomic.Bool
	config := f.load.getClientConfig()
	faultyAddress, healthyAddress := f.endpoints.Gateways[0].Client, f.endpoints.Gateways[1].Client
	config.Addresses, config.RequestTimeout = []string{faultyAddress, healthyAddress}, client.DefaultRequestTimeout
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address == healthyAddress && !isCut.Load() {
			return nil, fmt.Errorf("address %s is withheld until the fault starts", address)
		}
		return f.load.dialConnection(ctx, address)
	}
	session, err := f.load.connectSession(f.ctx, config)
	f.setError(err)
	if err != nil {
		return
	}
	defer session.Close()
	f.cutLinks([]int{f.replicaCount}, f.replicas)
	isCut.Store(true)
	f.setError(f.load.submitRequest(f.ctx, session, f.load.newClientIndex(), f.load.newGenerator().addMarker(nil))())
}
