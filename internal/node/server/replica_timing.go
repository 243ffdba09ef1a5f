package server

import (
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetCPUWait implements replica.TimingReporter.
func (h *replicaHost) GetCPUWait() time.Duration {
	return h.loop.GetCPUWait() + h.loops[replica.WorkerLog].GetCPUWait() + h.loops[replica.WorkerApply].GetCPUWait()
}

// SendTiming implements replica.TimingReporter.
func (h *replicaHost) SendTiming(gateway uint64, timing wire.PackTiming) {
	if conn := h.getGatewayConn(gateway); conn != nil {
		h.scratch = wire.AppendPackTiming(h.scratch[:0], timing)
		conn.Write(h.scratch)
	}
}
