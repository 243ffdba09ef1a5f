package eventlogapp

import (
	"context"
	"encoding/json"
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

// lineage is constant within the history ID, once FirstKnownOp and FirstProvenOp are 0.
type lineage struct {
	ID [16]byte `json:"id"`
	// Earlier starts with the latest.
	Earlier []earlierHistory `json:"earlier"`
	// FirstKnownOp is not 0 if Earlier may lack the histories of the ops before it.
	FirstKnownOp uint64 `json:"first_known_op,omitempty"`
	// FirstProvenOp is like FirstKnownOp, but remains after the replica has read its archives.
	FirstProvenOp uint64 `json:"first_proven_op,omitempty"`
}

// lineageSource is a packlog.StateReader that also knows the restores which only an archive proves.
type lineageSource interface {
	GetLineageRange() (lineage changestream.Lineage, firstKnownOp uint64)
	FindFirstProvenOp() uint64
}

// findHistoryID returns the history in which op was committed.
func (l *lineage) findHistoryID(op uint64) [16]byte {
	return convertLineage(l.Earlier).FindHistoryID(op, l.ID)
}

func answerLineageQuery(ctx context.Context, reader packlog.StateReader, _ json.RawMessage) (any, error) {
	answer := &lineage{ID: reader.GetHistoryID()}
	var histories changestream.Lineage
	err := reader.ReadState(ctx, func(machine packlog.StateMachine, _ packlog.PrepareInfo) {
		histories = convertLineage(machine.(*stateMachine).earlierHistories.GetRange(0, maxEarlierHistoryCount))
	})
	if err != nil {
		return nil, err
	}
	if source, exists := reader.(lineageSource); exists {
		answer.FirstProvenOp = source.FindFirstProvenOp() // It is read first, since a new listing can lower it.
		histories, answer.FirstKnownOp = source.GetLineageRange()
	}
	for _, history := range histories {
		answer.Earlier = append(answer.Earlier, earlierHistory{history.ID, history.LastOp})
	}
	return answer, nil
}

// lineageCache reads the lineage from a replica until that has succeeded once.
type lineageCache struct{ latest atomic.Pointer[lineage] }

// getLineage follows a successful Submit, whose results have op.
func (c *lineageCache) getLineage(ctx context.Context, node packlog.Node, op uint64) (*lineage, error) {
	historyID := node.GetHistoryID()
	cached := c.latest.Load()
	if cached != nil && cached.ID == historyID && op >= max(cached.FirstKnownOp, cached.FirstProvenOp) {
		return cached, nil
	}
	answer := &lineage{ID: historyID}
	if err := node.QueryState(ctx, packlog.StateQuery{IsShort: true}, answer); err != nil {
		return nil, err
	}
	if answer.ID != historyID {
		return nil, fmt.Errorf("a replica answers for history %x, expected %x", answer.ID, historyID)
	}
	if op < answer.FirstKnownOp {
		return nil, fmt.Errorf("the history of op %d is unknown until the replica has read its archives", op)
	}
	c.latest.Store(answer)
	return answer, nil
}
