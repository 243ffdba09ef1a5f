package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"
)

const (
	dragonboatShardID = 1
	// dragonboatCompactionOverhead is the number of entries kept for lagging followers.
	dragonboatCompactionOverhead = 100000
)

func init() {
	knownPeers["dragonboat"] = peer{
		name: "dragonboat",
		defaultSettings: settings{
			"gogc": 100,
			// 1 selects the Tan log store, 0 the Pebble log store.
			"tan":                   1,
			"proposal_queue_length": 32768,
			// Entries between snapshots, each of which compacts the log; 0 disables both.
			"snapshot_entries": 200000,
		},
		prepareDirectory: writeDragonboatSettings,
		runReplica:       runDragonboatReplica,
		openDriver:       openDragonboatDriver,
	}
}

type dragonboatDriver struct{ leaderAddress string }

// openDragonboatDriver finds the leader, which is the only replica that answers a query.
func openDragonboatDriver(ctx context.Context, config clusterConfig) (driver, error) {
	for _, address := range config.ClientAddresses {
		if _, err := queryAppliedCount(ctx, address); !errors.Is(err, errRejection) {
			return &dragonboatDriver{address}, err
		}
	}
	return nil, errors.New("no dragonboat replica is the leader")
}

func (d *dragonboatDriver) openConnection(ctx context.Context, connectionIndex, inFlightCount int) (connection, error) {
	return dialTCP(ctx, d.leaderAddress, connectionIndex, inFlightCount)
}

func (d *dragonboatDriver) countCommitted(ctx context.Context) (uint64, error) {
	return queryAppliedCount(ctx, d.leaderAddress)
}

func (d *dragonboatDriver) close() {}

// writeDragonboatSettings writes the file that dragonboat reads at package initialization.
func writeDragonboatSettings(replica replicaConfig) error {
	text := fmt.Appendf(nil, `{"IncomingProposalQueueLength": %d}`, replica.Settings["proposal_queue_length"])
	return os.WriteFile(filepath.Join(replica.DataDirectory, "dragonboat-soft-settings.json"), text, 0o600)
}

// counterStateMachine counts entries and returns the checksum of each.
type counterStateMachine struct{ appliedCount uint64 }

// Update implements statemachine.IStateMachine.
func (m *counterStateMachine) Update(entry statemachine.Entry) (statemachine.Result, error) {
	m.appliedCount++
	return statemachine.Result{Value: m.appliedCount<<32 | uint64(crc32.ChecksumIEEE(entry.Cmd))}, nil
}

// Lookup implements statemachine.IStateMachine.
func (m *counterStateMachine) Lookup(any) (any, error) { return m.appliedCount, nil }

// SaveSnapshot implements statemachine.IStateMachine.
func (m *counterStateMachine) SaveSnapshot(
	writer io.Writer, _ statemachine.ISnapshotFileCollection, _ <-chan struct{},
) error {
	return binary.Write(writer, binary.LittleEndian, m.appliedCount)
}

// RecoverFromSnapshot implements statemachine.IStateMachine.
func (m *counterStateMachine) RecoverFromSnapshot(
	reader io.Reader, _ []statemachine.SnapshotFile, _ <-chan struct{},
) error {
	return binary.Read(reader, binary.LittleEndian, &m.appliedCount)
}

// Close implements statemachine.IStateMachine.
func (m *counterStateMachine) Close() error { return nil }

type dragonboatServer struct {
	host      *dragonboat.NodeHost
	replicaID uint64
}

func runDragonboatReplica(replica replicaConfig) error {
	listener, err := net.Listen("tcp", replica.ClientAddresses[replica.Index])
	if err != nil {
		return err
	}
	hostConfig := config.NodeHostConfig{
		NodeHostDir: replica.DataDirectory, RTTMillisecond: 100, RaftAddress: replica.PeerAddresses[replica.Index],
	}
	if replica.Settings["tan"] != 0 {
		hostConfig.Expert.LogDBFactory = tan.Factory
	}
	host, err := dragonboat.NewNodeHost(hostConfig)
	if err != nil {
		return err
	}
	members := map[uint64]string{}
	for index, address := range replica.PeerAddresses {
		members[uint64(index+1)] = address
	}
	server := &dragonboatServer{host, uint64(replica.Index + 1)}
	err = host.StartReplica(members, false,
		func(_, _ uint64) statemachine.IStateMachine { return &counterStateMachine{} },
		config.Config{
			ShardID: dragonboatShardID, ReplicaID: server.replicaID, ElectionRTT: 10, HeartbeatRTT: 1,
			CheckQuorum:        true,
			SnapshotEntries:    uint64(replica.Settings["snapshot_entries"]),
			CompactionOverhead: dragonboatCompactionOverhead,
		})
	if err != nil {
		return err
	}
	for {
		socket, err := listener.Accept()
		if err != nil {
			return err
		}
		go server.readRequests(socket)
	}
}

// pendingReply is a proposal in progress, or an immediate position if proposal is nil.
type pendingReply struct {
	proposal *dragonboat.RequestState
	position uint64
}

func (s *dragonboatServer) readRequests(socket net.Conn) {
	replies := make(chan pendingReply, maxInFlightCount)
	defer close(replies)
	go writeDragonboatReplies(socket, replies)
	session := s.host.GetNoOPSession(dragonboatShardID)
	reader := bufio.NewReaderSize(socket, 16<<10)
	buffer := make([]byte, maxPayloadSize)
	for {
		if _, err := io.ReadFull(reader, buffer[:sizePrefixSize]); err != nil {
			return
		}
		size := int(binary.LittleEndian.Uint32(buffer))
		if size > maxPayloadSize {
			return
		}
		if _, err := io.ReadFull(reader, buffer[:size]); err != nil {
			return
		}
		if size == 0 {
			replies <- pendingReply{position: s.answerQuery()}
			continue
		}
		// Propose copies the payload. After an error proposal is nil: a rejection.
		proposal, _ := s.host.Propose(session, buffer[:size], drainTimeout/2)
		replies <- pendingReply{proposal: proposal}
	}
}

func (s *dragonboatServer) answerQuery() uint64 {
	leaderID, _, isValid, err := s.host.GetLeaderID(dragonboatShardID)
	if err != nil || !isValid || leaderID != s.replicaID {
		return 0
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	appliedCount, err := s.host.SyncRead(ctx, dragonboatShardID, nil)
	if err != nil {
		return 0
	}
	return 1 + appliedCount.(uint64)
}

// receiveOrFlush receives from source, and flushes writer first if that would
// block. A write error persists in writer and surfaces as a read error.
func receiveOrFlush[T any](source <-chan T, writer *bufio.Writer) (T, bool) {
	if len(source) == 0 && writer.Buffered() > 0 {
		// Yielding lets runnable producers add to this write.
		runtime.Gosched()
	}
	if len(source) == 0 {
		_ = writer.Flush()
	}
	value, isOpen := <-source
	return value, isOpen
}

func writeDragonboatReplies(socket net.Conn, replies <-chan pendingReply) {
	defer socket.Close()
	writer := bufio.NewWriterSize(socket, maxInFlightCount*replySize)
	for {
		reply, isOpen := receiveOrFlush(replies, writer)
		if !isOpen {
			return
		}
		var checksum uint32
		if reply.proposal != nil {
			if outcome, _ := receiveOrFlush(reply.proposal.ResultC(), writer); outcome.Completed() {
				value := outcome.GetResult().Value
				reply.position, checksum = value>>32, uint32(value)
			}
			reply.proposal.Release()
		}
		frame := binary.LittleEndian.AppendUint64(writer.AvailableBuffer(), reply.position)
		_, _ = writer.Write(binary.LittleEndian.AppendUint32(frame, checksum))
	}
}
