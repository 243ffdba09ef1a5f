package logclient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/network/resolver"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// sessionDriver is the Client as the session core sees it, which keeps these methods out of the
// public API. The core calls them with the mutex held.
type sessionDriver Client

func (d *sessionDriver) Dial(events *clientcore.Connection) clientcore.Link {
	return startConnection((*Client)(d), events)
}

func (d *sessionDriver) OnActivate(link clientcore.Link) { d.connection = link.(*connection) }

func (d *sessionDriver) OnExtraReply(wire.ClientReply) {}

func (d *sessionDriver) OnComplete(completion clientcore.Completion) {
	slot := &d.inFlight[completion.Sequence%wire.ClientMaxInFlight]
	call := *slot
	*slot, call.sequence = nil, 0
	switch {
	case completion.Outcome == clientcore.OutcomeApplied:
		call.results = make([]Result, len(call.request.Events)/EventSize)
		copy(sliceview.Convert[byte](call.results), completion.Results)
		historyID := d.group.GetHistoryID()
		call.history = [4]byte(historyID[:])
		d.latency.addLatency((*Client)(d).getTime() - call.startTime)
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

// recordFailure makes Connect give up after consecutive failures that show a wrong address or configuration. An
// attempt that ended before DNS answered has reached no gateway.
func (d *sessionDriver) recordFailure(reason error) {
	address := (*Client)(d).getGatewayAddress()
	dnsError := resolver.Default.CheckPending(address)
	d.connectionError = fmt.Errorf("gateway %s: %w", address, cmp.Or(dnsError, reason))
	switch {
	case dnsError != nil:
	case d.isTransientFailure(reason):
		d.failureCount = 0
		clear(d.failedAddresses)
	default:
		d.failureCount++
		d.failedAddresses[address] = true
	}
	isUntried := func(address string) bool { return !d.failedAddresses[address] }
	if addresses := d.config.Addresses; d.failureCount >= connectRoundCount*len(addresses) &&
		!slices.ContainsFunc(addresses, isUntried) {
		closeOnce(d.unreachable)
	}
}

// isTransientFailure reports whether an overloaded or recovering gateway explains reason. Such a gateway closes
// connections during the TLS handshake. Without TLS, that is how a gateway that expects TLS answers.
func (d *sessionDriver) isTransientFailure(reason error) bool {
	clientError, isErrorFrame := errors.AsType[wire.ClientError](reason)
	if isErrorFrame {
		return clientError.Code == wire.ClientErrorTooManyConnections || clientError.Code == wire.ClientErrorTimeout
	}
	return errors.Is(reason, clientcore.ErrConnectTimeout) || errors.Is(reason, clientcore.ErrNoPrimary) ||
		d.config.TLSConfig != nil && isClosedByPeer(reason)
}

func (d *sessionDriver) handleFinishedSession(reason error) {
	if errors.Is(reason, ErrSessionExpired) {
		// No copy of these calls can be applied, so a new session cannot duplicate them.
		for _, call := range slices.Backward(d.untransmitted) {
			d.queue.PushFront(call.startTime, call.request, call)
		}
		d.untransmitted = nil
		(*Client)(d).openSession(d.session.GetGatewayIndex())
		return
	}
	d.finishError = convertCoreError(reason)
	d.stopReason = cmp.Or(d.stopReason, d.finishError)
	d.queue.FailAll(cmp.Or(reason, ErrClosed))
	(*Client)(d).admitQueuedCalls()
	d.timer.Stop()
	close(d.finished)
}
