// Package eventlogapp is the server side of the event log: its state machine and its HTTP API.
package eventlogapp

import (
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/statestore"
)

const eventCountArrayID = 1

// NewApplication returns the event log.
func NewApplication() *packlog.Application {
	return &packlog.Application{
		Name: eventlog.ApplicationName, NewStateMachine: newStateMachine, NewHTTPHandler: newHTTPHandler,
		KeepsDataInLog: true, AnswerQuery: answerLineageQuery,
	}
}

// stateMachine numbers the events and never reads them. The default change feed holds each one with its result.
type stateMachine struct {
	*actorTable
	// eventCount has one element.
	eventCount *statestore.Array[uint64]
	// earlierHistories starts with the latest, and is all zero before the first restore.
	earlierHistories *statestore.Array[earlierHistory]
	// loadedLineage is the content of earlierHistories for other goroutines.
	loadedLineage atomic.Pointer[changestream.Lineage] `statestore:",derived"`
	// op and nextIndex are the offset of the next event of the current prepare.
	op        uint64 `statestore:",derived"`
	nextIndex uint32 `statestore:",derived"`
}

func newStateMachine(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
	return &stateMachine{
		actorTable:       newActorTable(store),
		eventCount:       statestore.NewArray[uint64](store, eventCountArrayID, 1),
		earlierHistories: statestore.NewArray[earlierHistory](store, earlierHistoryArrayID, maxEarlierHistoryCount),
	}, nil
}

func (m *stateMachine) BeginPrepare(prepare packlog.PrepareInfo) { m.op, m.nextIndex = prepare.Op, 0 }

func (m *stateMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	eventCount := m.eventCount.Mutate(0)
	for index := range batch.GetEventCount() {
		result := eventlog.Result{
			Op: m.op, Index: m.nextIndex, Sequence: *eventCount, CredentialNumber: m.currentNumber,
		}
		eventlog.EncodeResult((*logclient.Result)(packlog.GetResult(results, index)), result)
		m.nextIndex++
		*eventCount++
	}
}

func (m *stateMachine) GetNextDeadline() (time.Time, bool) { return time.Time{}, false }

func (m *stateMachine) ReloadState() {
	m.publishLineage()
	m.reloadActors()
}

// DeclareFixedResults saves each read of earlier events a trial replay.
func (m *stateMachine) DeclareFixedResults() {}
