package logclient

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// skipEmptyOps advances a recycled nextOffset if one of the replicas knows that it has no change up to a later
// op. It delivers the new offset in an empty batch.
func (s *Subscription[C]) skipEmptyOps(ctx context.Context, replicaIndexes []int) (hasAdvanced bool) {
	if s.nextOffset.Op == 0 {
		return false
	}
	for _, index := range replicaIndexes {
		op, err := s.monitor.fetchSkipOp(ctx, index, s.nextOffset)
		if err != nil || op <= s.nextOffset.Op {
			continue
		}
		s.nextOffset = Offset{Cluster: s.monitor.findOffsetPrefix(op), Op: op}
		select {
		case s.batches <- ChangeBatch[C]{NextOffset: s.nextOffset}:
		case <-ctx.Done():
		}
		return true
	}
	return false
}

func (m *replicaMonitor) fetchSkipOp(ctx context.Context, index int, offset Offset) (op uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, m.access.RequestTimeout)
	defer cancel()
	path := fmt.Sprintf("%s%d/%d?%s", changestream.SkipPath, offset.Op, offset.Index, m.getHistoryQuery())
	body, err := m.sendRequest(ctx, http.MethodGet, index, path)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	_, err = fmt.Fscan(io.LimitReader(body, maxStatusBodySize), &op)
	return op, err
}
