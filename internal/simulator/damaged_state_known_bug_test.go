package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// applyUnloggedEvent applies event to the state of n alone.
func (n *replicaNode) applyUnloggedEvent(event reservation.Event) reservation.Status {
	batch := packlog.Batch{Events: eventview.ViewEventBytes([]reservation.Event{event}), IsPrivileged: true}
	if compiler, exists := n.machine.(packlog.BatchCompiler); exists {
		batch.Events = compiler.CompileBatch(nil, batch.Events)
	}
	results := make([]byte, packlog.ResultSize)
	n.machine.ApplyBatch(batch, results)
	return eventview.ViewResults(results)[0].Status
}

func TestKnownBugUnloggedReadServesDamagedState(t *testing.T) {
	const unloggedShow = 999
	var violation error
	runScript(t, newScriptedParameters(3, 1), func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		node.hasDamagedState = true
		node.applyUnloggedEvent(reservation.NewCreateShow(unloggedShow, 0))
		var status reservation.Status
		node.core.ReadState(func(wire.PrepareHeader) {
			status = node.applyUnloggedEvent(reservation.NewLookupShow(unloggedShow))
		}, func(_ time.Duration, err error) {
			if err == nil && status == reservation.StatusOK {
				violation = errors.New("a read returns a show that no op has created")
			}
		})
		node.finishCall()
		s.runFor(time.Second)
	})
	knownbug.ExpectFailure(t, violation)
}
