package logclient

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// NameResolver completes the changes of a batch before their delivery. fetchNames asks the replica of the stream for
// the names to which the changes refer. An unknown key has an empty name.
type NameResolver[C any] func(changes []C, fetchNames func(keys []uint64) ([]string, error)) error

// resolveBatchNames follows the readBatch that has returned changes.
func (s *Subscription[C]) resolveBatchNames(ctx context.Context, replicaIndex int, changes []C) error {
	if s.resolveNames == nil {
		return nil
	}
	return s.resolveNames(changes, func(keys []uint64) (names []string, err error) {
		for part := range slices.Chunk(keys, changestream.MaxNameKeyCount) {
			fetched, err := s.monitor.fetchNames(ctx, replicaIndex, s.reader.lastOp, part)
			if err != nil {
				return nil, fmt.Errorf("fetch the names of changes: %w", err)
			}
			names = append(names, fetched...)
		}
		return names, nil
	})
}

func (m *replicaMonitor) fetchNames(ctx context.Context, index int, op uint64, keys []uint64) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, maxStatusTimeout)
	defer cancel()
	path := fmt.Appendf(nil, "%s%d?%s", changestream.NamesPath, op, m.getHistoryQuery())
	for _, key := range keys {
		path = fmt.Appendf(path, "&%s=%d", changestream.NameKeyParameter, key)
	}
	body, err := m.sendRequest(ctx, http.MethodGet, index, string(path))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var names []string
	if err := json.NewDecoder(body).Decode(&names); err != nil {
		return nil, fmt.Errorf("read the answer: %v", err.Error())
	}
	if len(names) != len(keys) {
		return nil, fmt.Errorf("the answer has %d names, expected %d", len(names), len(keys))
	}
	return names, nil
}
