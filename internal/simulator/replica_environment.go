package simulator

import (
	"bytes"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// startWallTime is the true wall clock at simulated time 0, as a distance from the Unix epoch.
const startWallTime = 1_800_000_000 * time.Second

// SendToPeer implements replica.Environment.
func (n *replicaNode) SendToPeer(index int, message *wire.PeerMessage) {
	n.oracle.checkMessage(n, message)
	if message.Type == wire.PeerPrepare && !n.core.GetRole().IsPrimary {
		n.counters[CounterRelayedPrepare]++
	}
	if message.Type == wire.PeerForwardedResult {
		n.counters[CounterForwardedResult]++
		n.sentResults = append(n.sentResults, message.Body)
	}
	if id := new(n.core.GetMembership()).GetID(index); id >= 0 && id != n.replicas[index].id {
		return
	}
	n.sendPeerMessage(n, n.selectReceiver(index), message)
	n.triggerFault(n, n.replicas[index], message.Type)
}

// HasUnsentPrepares implements replica.Environment. SendToPeer encodes a message at once.
func (*replicaNode) HasUnsentPrepares() bool { return false }

// SendResult implements replica.Environment.
func (n *replicaNode) SendResult(gateway uint64, resultPack []byte) {
	n.sentResults = append(n.sentResults, bytes.Clone(resultPack))
	if link := n.gatewayLinks[gateway]; link != nil {
		link.Write(wire.AppendLinkFrameHeader(n.scratch[:0], wire.LinkFrameResult, len(resultPack)))
		link.sendFrame(resultPack)
	}
}

// SendStatus implements replica.Environment.
func (n *replicaNode) SendStatus(gateway uint64, status wire.GatewayStatus) {
	if link := n.gatewayLinks[gateway]; link != nil {
		link.sendFrame(wire.AppendGatewayStatus(n.scratch[:0], status))
	}
}

// Submit implements replica.Environment. A stage takes effect at one instant, and the completion
// follows later, so a crash can fall before, inside (disk.CrashAtCall) or after the stage. Overlapping log
// writes have a worker each, and so reach the disk in any order.
func (n *replicaNode) Submit(done func(), stages ...replica.JobStage) {
	worker := stages[0].Worker
	delay := n.drawWorkerDelay(worker)
	if worker.IsLog() {
		delay += n.slowdown.syncDelay
	}
	if worker >= replica.WorkerOverlappingLog {
		n.counters[CounterOverlappingWrite]++
	}
	n.postInOrder(&n.workerTimes[worker], delay, func() {
		if n.forks.initiator == n && n.isForkPending() {
			n.disk.CancelFaults() // The oracle must know whether the fork is durable.
		}
		stages[0].Run()
		if n.disk.HasCrashed() {
			n.handleFailure(vfs.ErrCrashed)
			return
		}
		n.observeHistory(n.storage.GetHistoryID())
		if worker.IsLog() || worker == replica.WorkerCheckpoint {
			n.recordSyncedState()
		}
		if len(stages) > 1 {
			n.Submit(done, stages[1:]...)
			return
		}
		n.postInOrder(&n.completionTimes[worker], n.drawWorkerDelay(worker)/2, func() {
			done()
			n.finishCall()
		})
	})
}

// postInOrder runs function delay after the event at lastTime, or after now if that is later.
func (n *replicaNode) postInOrder(lastTime *time.Duration, delay time.Duration, function func()) {
	*lastTime = max(*lastTime, n.now) + delay
	n.post(*lastTime-n.now, function)
}

func (n *replicaNode) drawWorkerDelay(worker replica.Worker) time.Duration {
	if worker.IsLog() {
		worker = replica.WorkerLog
	}
	delay := n.drawDelay(n.parameters.meanWorkerDelays[worker])
	if n.isInjecting && n.drawChance(n.parameters.workerStallProbability) {
		delay += n.drawDelay(n.parameters.meanFaultDuration)
	}
	return delay
}

func (n *replicaNode) acceptGatewayLink(link *endpoint) {
	var gatewayID uint64
	historyID := n.storage.GetHistoryID()
	link.handleData = func(data []byte) (consumedCount int) {
		if !historyID.IsZero() && historyID != n.storage.GetHistoryID() {
			link.Close()
			link.handleClose()
			return len(data)
		}
		for {
			frame, size, err := wire.ParseLinkFrame(data[consumedCount:])
			requireNoError(err, "parse a gateway's frame")
			if size == 0 {
				n.finishCall()
				return consumedCount
			}
			consumedCount += size
			if frame.Type == wire.LinkFrameHello {
				gatewayID = n.handleGatewayHello(link, frame.Payload)
				continue
			}
			message, err := wire.ParsePackMessage(frame.Payload)
			requireNoError(err, "parse a pack message")
			requireNoError(n.core.HandlePack(message), "handle a pack")
		}
	}
	link.handleClose = func() {
		if n.gatewayLinks[gatewayID] == link {
			delete(n.gatewayLinks, gatewayID)
			n.core.HandleGatewayDisconnect(gatewayID)
		}
	}
}

func (n *replicaNode) handleGatewayHello(link *endpoint, payload []byte) (gatewayID uint64) {
	hello, err := wire.ParseLinkHello(payload)
	requireNoError(err, "parse a link hello")
	if previous := n.gatewayLinks[hello.Sender]; previous != nil && previous != link {
		previous.Close()
	}
	n.gatewayLinks[hello.Sender] = link
	n.core.HandleGatewayConnect(hello.Sender)
	return hello.Sender
}

func describeMessage(m *wire.PeerMessage) string {
	text := fmt.Sprintf("%s from replica-%d: incarnation %04x, %s, flags %05b, view %d, commit %d, head %d/%d, "+
		"durable %d/%d, oldest %d, checkpoint %d",
		m.Type, m.Sender, m.Incarnation>>48, m.Status, m.Flags, m.View, m.Commit, m.Head.View, m.Head.Op,
		m.Durable.View, m.Durable.Op, m.OldestOp, m.Checkpoint.Op)
	text += fmt.Sprintf(", generations %x", m.Generations)
	if m.Nonce != 0 {
		text += fmt.Sprintf(", nonce %04x, first %d, last %d", m.Nonce>>48, m.First, m.Last)
	}
	for _, prepare := range m.Prepares {
		text += fmt.Sprintf(" [%d/%d]", prepare.View, prepare.Op)
	}
	return text
}
