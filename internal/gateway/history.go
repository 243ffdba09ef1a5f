package gateway

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ErrHistoryChanged means that the cluster now serves another history. That history gives the session IDs
// of this gateway's clients to other clients, so the driver must discard the gateway with all its state.
var ErrHistoryChanged = errors.New("the cluster has begun another history")

// ForkError is the ErrHistoryChanged of a cluster that has resumed with a forced quorum.
type ForkError struct{ ID, EarlierID wire.HistoryID }

func (e *ForkError) Error() string {
	return fmt.Sprintf("%v with a forced quorum: history %s replaces %s", ErrHistoryChanged, e.ID, e.EarlierID)
}

func (e *ForkError) Unwrap() error { return ErrHistoryChanged }

// ErrSuccessorNotServing refuses a replica that will cause a ForkError as soon as its history serves.
var ErrSuccessorNotServing = errors.New("the replica has begun a new history, which does not serve yet")

// ErrReplacedHistory refuses a replica that has not followed a fork.
var ErrReplacedHistory = errors.New("a forced quorum has replaced the history")

// GetHistoryID returns the history of all replies. It is zero before the first route to a primary. Any goroutine may
// call it.
func (u *Uplink) GetHistoryID() wire.HistoryID {
	if historyID := u.historyID.Load(); historyID != nil {
		return *historyID
	}
	return wire.HistoryID{}
}

// checkHistory binds the gateway to the history of the first replica that offers a route to a primary.
func (u *Uplink) checkHistory(replicaIndex int, status wire.GatewayStatus) error {
	isServing := status.IsPrimary || status.CanForward
	historyID := u.GetHistoryID()
	if latestID := cmp.Or(historyID, u.options.ForkID); latestID != status.HistoryID &&
		latestID.IsSuccessorOf(status.HistoryID) {
		return fmt.Errorf("%w %s of replica %d with %s", ErrReplacedHistory, status.HistoryID, replicaIndex, latestID)
	}
	if historyID.IsZero() && isServing && !status.HistoryID.IsZero() {
		historyID = status.HistoryID
		u.historyID.Store(new(status.HistoryID))
	}
	switch {
	case historyID.IsZero() || status.HistoryID.IsZero() || status.HistoryID == historyID:
		return nil
	case isServing && status.HistoryID.IsSuccessorOf(historyID):
		return &ForkError{ID: status.HistoryID, EarlierID: historyID}
	case status.HistoryID.IsSuccessorOf(historyID):
		return ErrSuccessorNotServing
	case isServing:
		return fmt.Errorf("%w: replica %d serves history %s, but the sessions of this gateway belong to history %s; "+
			"start the gateway again", ErrHistoryChanged, replicaIndex, status.HistoryID, historyID)
	default:
		return fmt.Errorf("replica %d has history %s, expected %s", replicaIndex, status.HistoryID, historyID)
	}
}
