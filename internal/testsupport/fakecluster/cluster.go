// Package fakecluster is a test double for the clients of a cluster. It runs the real executor and
// inventory in memory, without replication, behind gateways whose faults a test controls.
package fakecluster

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// The venue that New creates: show 1 with a seated section "Stalls" (rows A to J of seats 1 to 20)
// and a pool "Lawn".
const (
	Show         = 1
	Stalls       = 0
	Lawn         = 1
	RowCount     = 10
	RowLength    = 20
	LawnCapacity = 1000
)

// StartTime is the logged time until AdvanceTime is called.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Scope is the part of testing.TB that an example can provide too.
type Scope interface {
	Cleanup(cleanup func())
	Fatal(arguments ...any)
}

// Cluster is the replicated state. It is safe for concurrent use.
type Cluster struct {
	mutex    sync.Mutex
	machine  *inventory.Machine
	executor *executor.Executor
	builder  *multibatch.PackBuilder
	decoder  multibatch.ResultDecoder
	header   wire.PrepareHeader
}

// New returns a cluster with the sample venue. It is released when the test ends.
func New(t Scope) *Cluster { return NewWithRules(t, wire.LatestRulesVersion) }

// NewWithRules is New for a cluster that has not started the latest rules.
func NewWithRules(t Scope, rulesVersion wire.RulesVersion) *Cluster {
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	machine := inventory.New((*statestore.Store)(store), inventory.Limits{MaxSeatCount: 1 << 20})
	c := &Cluster{
		machine: machine, executor: executor.New(store, session.NewDefaultLimits(), machine),
		builder: multibatch.NewPackBuilder(multibatch.MaxPackSize),
		header:  wire.PrepareHeader{Timestamp: StartTime.UnixNano(), RulesVersion: rulesVersion},
	}
	for index, event := range newVenueEvents(t) {
		batch := multibatch.NewKeyedBatch("", fmt.Sprint(index), eventview.ViewEventBytes([]reservation.Event{event}))
		batch.Privileged = true
		results := eventview.ViewResults(c.Execute(batch).Results)
		if len(results) != 1 || !results[0].Status.IsSuccess() {
			t.Fatal(fmt.Sprintf("%v of the sample venue has results %v", event.Operation, results))
		}
	}
	return c
}

func newVenueEvents(t Scope) []reservation.Event {
	getLabel := func(label reservation.Label, err error) reservation.Label {
		if err != nil {
			t.Fatal(err)
		}
		return label
	}
	events := []reservation.Event{
		reservation.NewCreateShow(Show, 0),
		reservation.NewCreateSection(Show, Stalls, RowCount*RowLength),
		reservation.NewCreatePool(Show, Lawn, LawnCapacity),
		reservation.NewSetSectionLabel(Show, Stalls, getLabel(reservation.NewSectionLabel("Stalls"))),
		reservation.NewSetSectionLabel(Show, Lawn, getLabel(reservation.NewSectionLabel("Lawn"))),
	}
	for index := range uint32(RowCount * RowLength) {
		label := getLabel(reservation.NewSeatLabel(string(rune('A'+index/RowLength)), fmt.Sprint(index%RowLength+1)))
		events = append(events, reservation.NewSetSeatLabel(Show, Stalls, index, label, index%RowLength == 0))
	}
	return events
}

// Execute commits one batch and returns its reply.
func (c *Cluster) Execute(batch multibatch.Batch) multibatch.Reply {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.header.Op++
	c.header.Timestamp++
	c.builder.SetDeadline(0)
	if batch.IsKeyLookup {
		c.builder.SetDeadline(multibatch.ExpiredDeadline)
	}
	if batch.FenceID != 0 {
		c.builder.TryAdd(multibatch.NewFenceCheck(batch.FenceID))
	}
	c.builder.TryAdd(batch)
	pack := c.builder.Finish(multibatch.PackID{Gateway: 1, Sequence: c.header.Op}, false)
	_, replies, err := c.decoder.Decode(c.executor.Execute(wire.NewPrepare(c.header, [][]byte{pack}), true)[0].Bytes)
	if err != nil {
		panic(err)
	}
	reply := replies[len(replies)-1]
	reply.Results = slices.Clone(reply.Results)
	return reply
}

// Submit is Execute with the signature of a gateway node. It logs each batch once, so a request needs no session.
func (c *Cluster) Submit(_ gateway.Sender, batch multibatch.Batch, complete func(multibatch.Reply, error)) {
	if batch.Kind == multibatch.KindRequest {
		batch.Kind = multibatch.KindQuery
	}
	complete(c.Execute(batch), nil)
}

// AdvanceTime moves the logged time forward.
func (c *Cluster) AdvanceTime(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.header.Timestamp += int64(duration)
}

// GetStatistics returns the executor's statistics.
func (c *Cluster) GetStatistics() executor.Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.executor.GetStatistics()
}

// NewCredentials creates a credentials directory with one client per role, named after the role,
// and returns it with the credentials of a node.
func NewCredentials(t testing.TB) (directory string, node *credentials.Node) {
	cluster := &config.Cluster{CredentialsDirectory: t.TempDir(), Replicas: make([]config.Node, 1)}
	if err := credentials.Initialize(cluster); err != nil {
		t.Fatal(err)
	}
	node, err := credentials.LoadNode(cluster.CredentialsDirectory, config.NewReplicaID(0))
	if err != nil {
		t.Fatal(err)
	}
	return cluster.CredentialsDirectory, node
}

// UpgradeRules starts the latest rules with the next prepare.
func (c *Cluster) UpgradeRules() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.header.RulesVersion = wire.LatestRulesVersion
}
