// Command leases replicates named leases with fencing tokens and expiry. It shows statestore.Map, limits and
// deadlines. See examples/counter for a client command.
package main

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/packlognode"
	"github.com/palomar-seats/packlog/statestore"
)

// event acquires or renews a lease. With a duration of 0 it only reads the lease.
type event struct {
	Name                 [32]byte
	Owner                uint64
	DurationMilliseconds uint32
}

// lease is also the result of an event, which is zero if the name has no lease. Deadline is in Unix nanoseconds.
type lease struct {
	Owner, FencingToken uint64
	Deadline            int64
}

// expiry sorts by Deadline, its first field.
type expiry struct {
	Deadline int64
	Name     [32]byte
}

// maxExpiryCount bounds the work of one prepare. Further prepares follow while a deadline is in the past.
const maxExpiryCount = 100

type machine struct {
	leases    *statestore.Map[[32]byte, lease]
	expiries  *statestore.Map[expiry, struct{}]
	lastToken *statestore.Array[uint64]
	now       int64 `statestore:",derived"` // Of the current prepare, so it needs no array.
}

var application = &packlog.Application{
	Name: "leases", DefaultLimits: packlog.Limits{"lease_count": 1 << 20}, NewStateMachine: newMachine,
}

func newMachine(store *statestore.Store, limits packlog.Limits) (packlog.StateMachine, error) {
	leaseCount := int(limits["lease_count"])
	if leaseCount < 1 || leaseCount > statestore.MaxMapCapacity {
		return nil, fmt.Errorf("lease_count is %d, expected 1 to %d", leaseCount, statestore.MaxMapCapacity)
	}
	return &machine{
		leases:    statestore.NewMap[[32]byte, lease](store, 1, leaseCount),
		expiries:  statestore.NewMap[expiry, struct{}](store, 2, leaseCount),
		lastToken: statestore.NewArray[uint64](store, 3, 1),
	}, nil
}

func (*machine) ReloadState() {}

func (m *machine) GetNextDeadline() (time.Time, bool) {
	for first := range m.expiries.Iterate() {
		return time.Unix(0, first.Deadline), true
	}
	return time.Time{}, false
}

func (m *machine) BeginPrepare(prepare packlog.PrepareInfo) {
	m.now = prepare.Time.UnixNano()
	expiryCount := 0
	for next := range m.expiries.Iterate() {
		if next.Deadline > m.now || expiryCount == maxExpiryCount {
			break
		}
		m.expiries.Delete(next)
		m.leases.Delete(next.Name)
		expiryCount++
	}
}

func (m *machine) ApplyBatch(batch packlog.Batch, results []byte) {
	for index := range batch.GetEventCount() {
		var request event // Decode and Encode fail only for a type that exceeds its buffer.
		_, _ = binary.Decode(batch.GetEvent(index), binary.LittleEndian, &request)
		_, _ = binary.Encode(packlog.GetResult(results, index), binary.LittleEndian, m.applyEvent(request))
	}
}

func (m *machine) applyEvent(request event) lease {
	stored, _ := m.leases.Get(request.Name)
	var current lease
	isHeld := stored.Deadline > m.now
	if isHeld {
		current = stored
	}
	if request.DurationMilliseconds == 0 || isHeld && current.Owner != request.Owner {
		return current
	}
	if !isHeld {
		*m.lastToken.Mutate(0)++
		current = lease{Owner: request.Owner, FencingToken: m.lastToken.Get(0)}
	}
	current.Deadline = m.now + int64(request.DurationMilliseconds)*int64(time.Millisecond)
	isStored := m.leases.Set(request.Name, current)
	if !isStored {
		return lease{}
	}
	m.expiries.Delete(expiry{stored.Deadline, request.Name})
	m.expiries.Set(expiry{current.Deadline, request.Name}, struct{}{})
	return current
}

func main() { packlognode.Main(application) }
