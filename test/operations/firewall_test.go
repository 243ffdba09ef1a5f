package operations_test

import (
	"encoding/binary"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// firewall is a stateful proxy from one node to one peer port. It drops the data of a flow that it has
// forgotten, and tells neither end.
type firewall struct {
	address     string
	idleTimeout time.Duration
	isBlocked   atomic.Bool
	// dropsLargePackets ends each flow at its first TLS record above maxSmallPacketSize.
	dropsLargePackets atomic.Bool
	// packetDelay is the number of nanoseconds between each read and its write.
	packetDelay atomic.Int64

	mutex sync.Mutex
	// flows holds the connections that the dialer has not closed.
	flows []*flow
}

const maxSmallPacketSize = 4000

// startsWithLargeRecord ignores small records that one read has combined.
func startsWithLargeRecord(data []byte) bool {
	const lengthOffset = 3
	return len(data) > maxSmallPacketSize && binary.BigEndian.Uint16(data[lengthOffset:]) > maxSmallPacketSize
}

type flow struct {
	lastPacketTime atomic.Int64
	isForgotten    atomic.Bool
}

// installFirewalls routes every link through a firewall, and returns them by dialer and replica index.
// No node may be running.
func (d *deployment) installFirewalls(idleTimeout time.Duration) map[config.NodeID][]*firewall {
	firewalls := map[config.NodeID][]*firewall{}
	for _, id := range d.cluster.GetNodeIDs() {
		for index, replica := range d.cluster.Replicas {
			f := d.startFirewall(replica.PeerAddress, idleTimeout)
			firewalls[id] = append(firewalls[id], f)
			if id != config.NewReplicaID(index) {
				d.setPeerAddress(id, index, f.address)
			}
		}
	}
	return firewalls
}

// setPeerAddress edits the cluster file on the machine of one node.
func (d *deployment) setPeerAddress(id config.NodeID, replicaIndex int, address string) {
	path := filepath.Join(d.machines[id].directory, config.FileName)
	cluster, err := config.Load(path)
	require.NoError(d.t, err)
	cluster.Replicas[replicaIndex].PeerAddress = address
	require.NoError(d.t, cluster.Save(path))
}

func (d *deployment) startFirewall(target string, idleTimeout time.Duration) *firewall {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(d.t, err)
	d.t.Cleanup(func() { _ = listener.Close() })
	f := &firewall{address: listener.Addr().String(), idleTimeout: idleTimeout}
	go func() {
		for {
			dialer, err := listener.Accept()
			if err != nil {
				return
			}
			go f.serveFlow(dialer, target)
		}
	}()
	return f
}

func (f *firewall) serveFlow(dialer net.Conn, target string) {
	defer dialer.Close()
	replica, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	current := &flow{}
	current.lastPacketTime.Store(time.Now().UnixNano())
	f.editFlows(func() { f.flows = append(f.flows, current) })
	go func() {
		defer replica.Close()
		f.copyPackets(current, replica, dialer)
	}()
	f.copyPackets(current, dialer, replica)
	f.editFlows(func() { f.flows = slices.DeleteFunc(f.flows, func(other *flow) bool { return other == current }) })
}

// copyPackets returns when source has closed, which it passes on like a packet.
func (f *firewall) copyPackets(current *flow, source, destination net.Conn) {
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := source.Read(buffer)
		now := time.Now().UnixNano()
		isDropped := f.isBlocked.Load() || f.dropsLargePackets.Load() && startsWithLargeRecord(buffer[:size])
		if time.Duration(now-current.lastPacketTime.Swap(now)) > f.idleTimeout || isDropped {
			current.isForgotten.Store(true)
		}
		if !current.isForgotten.Load() {
			time.Sleep(time.Duration(f.packetDelay.Load()))
			if _, writeErr := destination.Write(buffer[:size]); errors.Join(readErr, writeErr) != nil {
				_ = destination.Close()
			}
		}
		if readErr != nil {
			return
		}
	}
}

func (f *firewall) editFlows(edit func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	edit()
}

func (f *firewall) getFlows() (flows []*flow) {
	f.editFlows(func() { flows = slices.Clone(f.flows) })
	return flows
}
