package eventlogapp

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

const (
	earlierHistoryArrayID = 2
	// maxEarlierHistoryCount is the number of restores that an event or a key's result survives with its offset.
	maxEarlierHistoryCount = 256
)

// earlierHistory is a history from which the log was restored. It has the ops up to LastOp that no older one has.
type earlierHistory struct {
	ID     [16]byte `json:"id"`
	LastOp uint64   `json:"last_op"`
}

// RecordEarlierHistory is called by a restore.
func (m *stateMachine) RecordEarlierHistory(id [16]byte, lastOp uint64) {
	histories := m.earlierHistories.MutateRange(0, maxEarlierHistoryCount)
	copy(histories[1:], histories)
	histories[0] = earlierHistory{id, lastOp}
	m.publishLineage()
}

// publishLineage ignores the empty state, through which a replica passes when it reloads its checkpoint.
func (m *stateMachine) publishLineage() {
	if loaded := convertLineage(m.earlierHistories.GetRange(0, maxEarlierHistoryCount)); len(loaded) > 0 {
		m.loadedLineage.Store(&loaded)
	}
}

// GetLineage is called by the change feed.
func (m *stateMachine) GetLineage() changestream.Lineage {
	if loaded := m.loadedLineage.Load(); loaded != nil {
		return *loaded
	}
	return nil
}

func convertLineage(histories []earlierHistory) (converted changestream.Lineage) {
	for _, history := range histories {
		if history.LastOp > 0 {
			converted = append(converted, changestream.EarlierHistory{ID: history.ID, LastOp: history.LastOp})
		}
	}
	return converted
}

// lineage is constant within the history ID.
type lineage struct {
	ID [16]byte `json:"id"`
	// Earlier starts with the latest.
	Earlier []earlierHistory `json:"earlier"`
}

// findHistoryID returns the history in which op was committed.
func (l *lineage) findHistoryID(op uint64) [16]byte {
	return convertLineage(l.Earlier).FindHistoryID(op, l.ID)
}

func answerLineageQuery(ctx context.Context, reader packlog.StateReader, _ json.RawMessage) (any, error) {
	answer := &lineage{ID: reader.GetHistoryID()}
	return answer, reader.ReadState(ctx, func(machine packlog.StateMachine, _ packlog.PrepareInfo) {
		for _, history := range machine.(*stateMachine).earlierHistories.GetRange(0, maxEarlierHistoryCount) {
			if history.LastOp > 0 {
				answer.Earlier = append(answer.Earlier, history)
			}
		}
	})
}

// lineageCache reads the lineage from a replica until that has succeeded once.
type lineageCache struct{ latest atomic.Pointer[lineage] }

// getLineage follows a successful Submit.
func (c *lineageCache) getLineage(ctx context.Context, node packlog.Node) (*lineage, error) {
	historyID := node.GetHistoryID()
	if cached := c.latest.Load(); cached != nil && cached.ID == historyID {
		return cached, nil
	}
	answer := &lineage{ID: historyID}
	// A cluster with a replica that lacks the query has rules under which a restore records nothing.
	if err := node.QueryState(ctx, packlog.StateQuery{IsShort: true}, answer); err != nil &&
		!errors.Is(err, errors.ErrUnsupported) {
		return nil, err
	}
	if answer.ID != historyID {
		return nil, fmt.Errorf("a replica answers for history %x, expected %x", answer.ID, historyID)
	}
	c.latest.Store(answer)
	return answer, nil
}
