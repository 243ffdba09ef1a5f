package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/clientcore"
	"github.com/palomar-seats/packlog/internal/eventview"
	"github.com/palomar-seats/packlog/internal/resolver"
	"github.com/palomar-seats/packlog/internal/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// sessionDriver is the Client as the session core sees it, which keeps these methods out of the
// public API. The core calls them with the mutex held.
type sessionDriver Client

func (d *sessionDriver) Connect(gatewayIndex int) {
	d.connection = startConnection((*Client)(d), d.group.GetAddress(gatewayIndex), d.session.ShouldUseDatagrams())
}

func (d *sessionDriver) Send(frame []byte) { d.connection.queueFrame(frame) }

func (d *sessionDriver) Disconnect() { d.connection.close() }

func (d *sessionDriver) ConnectStandby(gatewayIndex int, shouldUseDatagrams bool) {
	d.standby = startConnection((*Client)(d), d.group.GetAddress(gatewayIndex), shouldUseDatagrams)
}

func (d *sessionDriver) SendStandby(frame []byte) { d.standby.queueFrame(frame) }

func (d *sessionDriver) DisconnectStandby() { d.standby.close() }

func (d *sessionDriver) SwapConnections() { d.connection, d.standby = d.standby, d.connection }

func (d *sessionDriver) OnExtraReply(wire.ClientReply) {}

func (d *sessionDriver) OnComplete(completion clientcore.Completion) {
	slot := &d.inFlight[completion.Sequence%wire.ClientMaxInFlight]
	call := *slot
	*slot, call.sequence = nil, 0
	switch {
	case completion.Outcome == clientcore.OutcomeApplied:
		call.results = make([]reservation.Result, len(call.events))
		copy(eventview.ViewResultBytes(call.results), completion.Results)
		call.finish(nil)
	case completion.Outcome == clientcore.OutcomeNotApplied && errors.Is(completion.Err, ErrSessionExpired):
		d.untransmitted = append(d.untransmitted, call)
	default:
		call.fail(completion.Outcome == clientcore.OutcomeUnknown, completion.Err)
	}
}

func (d *sessionDriver) OnStateChange(state clientcore.State, reason error) {
	switch state {
	case clientcore.StateReady:
		d.connectionError = nil
		closeOnce(d.ready)
	case clientcore.StateDisconnected:
		d.recordFailure(reason)
	case clientcore.StateFinished:
		d.handleFinishedSession(reason)
	case clientcore.StateConnecting, clientcore.StateHandshaking:
	}
}

// recordFailure does not count an attempt that ended before DNS answered, since it reached no gateway.
func (d *sessionDriver) recordFailure(reason error) {
	dnsError := resolver.Default.CheckPending(d.connection.address)
	d.connectionError = fmt.Errorf("gateway %s: %w", d.connection.address, cmp.Or(dnsError, reason))
	if dnsError != nil {
		return
	}
	d.failureCount++
	if d.failureCount == connectRoundCount*len(d.config.Addresses) {
		close(d.unreachable)
	}
}

func (d *sessionDriver) handleFinishedSession(reason error) {
	if errors.Is(reason, ErrSessionExpired) {
		// No copy of these calls can be applied, so a new session cannot duplicate them.
		d.queue.Prepend(d.untransmitted)
		d.untransmitted = nil
		(*Client)(d).openSession(d.session.GetGatewayIndex())
		return
	}
	d.finishError = convertCoreError(reason)
	d.stopReason = cmp.Or(d.stopReason, d.finishError)
	for d.queue.GetLength() > 0 {
		d.queue.Pop().fail(false, cmp.Or(reason, ErrClosed))
	}
	d.timer.Stop()
	close(d.finished)
}
