package logclient

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

func (m *replicaMonitor) findOrigin(op uint64, timestamp int64) OffsetOrigin {
	for _, fork := range m.getForks() {
		if op > fork.LastOp {
			return OffsetOrigin{Timestamp: timestamp, Parent: [4]byte(fork.ID[:]), ForkOp: fork.LastOp}
		}
	}
	return OffsetOrigin{Timestamp: timestamp}
}

// resolveInheritedOffset returns config.From, in the present history if that has inherited its op after a fork.
func resolveInheritedOffset(ctx context.Context, access Config, config *SubscribeConfig) Offset {
	from, monitor := config.From, newReplicaMonitor(access, config.ClusterID)
	if from.Origin.Timestamp == 0 || monitor.waitForAnswer(ctx, access.RequestTimeout) != nil {
		return from
	}
	if fork, isAncestor := findFork(monitor.getForks(), from.Cluster); !isAncestor || from.Op <= fork.LastOp {
		return from
	}
	ctx, cancel := context.WithTimeout(ctx, access.RequestTimeout)
	defer cancel()
	path := fmt.Sprintf("%s?%s=%d&%s", changestream.StreamPath, changestream.FromParameter, from.Op,
		monitor.getHistoryQuery())
	for index, status := range monitor.getStatuses() {
		if status.Op < from.Op {
			continue
		}
		body, err := monitor.sendRequest(ctx, http.MethodGet, index, path)
		if err != nil {
			continue
		}
		data := make([]byte, changestream.HeaderSize)
		_, _ = io.ReadFull(body, data) // ParseHeader refuses an incomplete header.
		_ = body.Close()
		if header, err := changestream.ParseHeader(data); err == nil && header.Timestamp == from.Origin.Timestamp {
			from.Cluster = monitor.findOffsetPrefix(from.Op)
			break
		}
	}
	return from
}
