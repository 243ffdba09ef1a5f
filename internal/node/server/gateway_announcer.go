package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// leaveTimeout bounds each of the two waits of a stopping gateway for the replicas.
const leaveTimeout = 500 * time.Millisecond

// addGatewayDirectory makes a replica accept the announcements of gateways.
func (p *process) addGatewayDirectory(handler *admin.Handler) {
	directory := &admin.GatewayDirectory{Cluster: p.Cluster}
	handler.AddRoute("GET "+admin.GatewayDirectoryPath, credentials.Role.CanReadLog,
		p.limitIdleConnections(directory.ServeHTTP))
	go func() {
		for ticks := time.Tick(admin.AnnouncementInterval); ; {
			select {
			case <-p.stopping:
				return
			case <-ticks:
				_, _ = directory.ApplyAnnouncement(admin.Announcement{}, time.Now()) // Only a registration can fail.
			}
		}
	}()
}

// announcer keeps the list of registered gateways in a standalone gateway, and that gateway's own registration, if any.
// The list is the union of the replicas' lists, so the restart of one does not shorten it.
type announcer struct {
	process *process
	// gateway is nil in a gateway of the cluster file.
	gateway *config.Node

	mutex       sync.Mutex
	directories map[config.NodeID]*directoryState
	// silenceStartTime is that of the last answer, or of the last check at which the gateway reached no primary.
	silenceStartTime time.Time
}

// directoryState is what an announcer knows of one replica's directory.
type directoryState struct {
	isBusy     bool
	listing    admin.DirectoryListing
	answerTime time.Time
}

// startAnnouncer returns a function that ends the registration.
func (p *process) startAnnouncer() (leave func()) {
	a := &announcer{process: p, directories: map[config.NodeID]*directoryState{}, silenceStartTime: time.Now()}
	if p.id.IsRegistered() {
		a.gateway = &p.addresses
	}
	ctx, cancel := context.WithCancel(context.Background())
	leaving := make(chan struct{})
	var calls sync.WaitGroup
	calls.Go(func() {
		for ticks := time.Tick(admin.AnnouncementInterval); ; {
			a.startCalls(ctx, &calls, false)
			select {
			case <-leaving:
				return
			case <-ticks:
				a.measureSilence()
			}
		}
	})
	return sync.OnceFunc(func() {
		// An announcement in progress could undo the departure.
		close(leaving)
		time.AfterFunc(leaveTimeout, cancel)
		if a.gateway == nil {
			cancel()
		}
		calls.Wait()
		leaveContext, cancelLeave := context.WithTimeout(context.Background(), leaveTimeout)
		defer cancelLeave()
		if a.gateway != nil {
			a.startCalls(leaveContext, &calls, true)
		}
		calls.Wait()
	})
}

// startCalls calls each replica that has no call in progress.
func (a *announcer) startCalls(ctx context.Context, calls *sync.WaitGroup, isLeaving bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, id := range a.process.Cluster.GetCurrent().GetNodeIDs() {
		if id.Kind == config.KindReplica && a.directories[id] == nil {
			a.directories[id] = &directoryState{}
		}
		state := a.directories[id]
		if state == nil || state.isBusy {
			continue
		}
		state.isBusy = true
		announcement := admin.Announcement{Gateway: a.gateway, IsLeaving: isLeaving, KnownHash: state.listing.Hash}
		calls.Go(func() {
			listing, err := a.process.replicaReader.getClient().SendAnnouncement(ctx, id, announcement)
			a.recordAnswer(state, listing, err)
		})
	}
}

func (a *announcer) recordAnswer(state *directoryState, listing admin.DirectoryListing, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	state.isBusy = false
	if refusal, isRefusal := errors.AsType[*admin.RefusalError](err); isRefusal && a.gateway != nil &&
		refusal.StatusCode < http.StatusNotFound {
		a.process.Logger.Error("a replica refuses the registration", "error", err)
	}
	if err == nil {
		a.silenceStartTime = time.Now()
		a.process.adminSilence.Store(0)
	}
	if err != nil {
		return
	}
	if state.answerTime = time.Now(); listing.Hash != state.listing.Hash {
		state.listing = listing
	}
	a.publishListings(state.answerTime.Add(-admin.RegistrationTimeout))
}

// measureSilence updates process.adminSilence. An outage of the cluster does not count, since it is reported as such.
func (a *announcer) measureSilence() {
	hasPrimary := a.process.gateway.uplink.HasPrimary(eventloop.ReadClock())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// Only an answer ends a silence that has stopped the gateway.
	if !hasPrimary && time.Duration(a.process.adminSilence.Load()) <= admin.RegistrationTimeout {
		a.silenceStartTime = time.Now()
	}
	silence := time.Since(a.silenceStartTime)
	previous := time.Duration(a.process.adminSilence.Swap(int64(silence)))
	if previous <= admin.RegistrationTimeout && silence > admin.RegistrationTimeout {
		a.process.Logger.Warn("the gateway reaches a primary, but no replica's admin_address", "duration", silence)
	}
}

// publishListings combines the answers since minAnswerTime.
func (a *announcer) publishListings(minAnswerTime time.Time) {
	var gateways []config.Node
	if a.gateway != nil { // A client takes a list without the dialed address for that of a load balancer.
		gateways = append(gateways, *a.gateway)
	}
	fileCounts, commonFile := map[string]int{}, ""
	for _, id := range a.process.Cluster.GetCurrent().GetNodeIDs() {
		if state := a.directories[id]; state != nil && state.answerTime.After(minAnswerTime) {
			file := state.listing.ClusterFile
			if fileCounts[file]++; fileCounts[file] > fileCounts[commonFile] {
				commonFile = file
			}
			gateways = append(gateways, state.listing.Gateways...)
		}
	}
	if a.gateway != nil && commonFile != "" {
		a.process.registration.clusterFile.Store(&commonFile)
	}
	if gateways = mergeGateways(gateways); a.process.Cluster.SetRegisteredGateways(gateways) {
		a.process.Logger.Info("the registered gateways have changed", "count", len(gateways))
	}
}

// mergeGateways sorts gateways, and keeps the first of those with one client address.
func mergeGateways(gateways []config.Node) []config.Node {
	slices.SortStableFunc(gateways, admin.CompareRegisteredGateways)
	return slices.CompactFunc(gateways, func(a, b config.Node) bool { return a.ClientAddress == b.ClientAddress })
}
