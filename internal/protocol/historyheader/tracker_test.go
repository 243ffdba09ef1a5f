package historyheader

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestTrackerNeverReturnsToAReplacedHistory(t *testing.T) {
	firstID, restoredID := wire.NewBootstrapHistoryID(1<<20, 4), wire.NewBootstrapHistoryID(2<<20, 4)
	forkID := wire.NewForkHistoryID(3<<20, firstID, 0)
	tracker := Tracker{OnChange: func(_, _ [16]byte) {}}
	for index, step := range []struct {
		id, expectedID wire.HistoryID
		isAccepted     bool
	}{
		{wire.HistoryID{}, wire.HistoryID{}, true},
		{firstID, firstID, true},
		{wire.HistoryID{}, firstID, false},
		{forkID, forkID, true},
		{firstID, forkID, false},
		{wire.HistoryID{}, forkID, false},
		{restoredID, restoredID, false},
		{firstID, restoredID, false},
		{forkID, forkID, false}, // It has not replaced restoredID.
		{restoredID, restoredID, false},
	} {
		response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}}
		if !step.id.IsZero() {
			response.Header.Set(Name, FormatValue(step.id))
		}
		err := tracker.CheckResponse(response)
		tracker.AdoptHistory(false, err)
		if (err == nil) != step.isAccepted || IsRefusal(err) || tracker.current != step.expectedID {
			t.Fatalf("step %d has error %v and history %s, expected %+v", index, err, tracker.current, step)
		}
	}
}

func TestTrackerAdoptsOnlyAHistoryThatEveryAddressServes(t *testing.T) {
	firstID := wire.NewBootstrapHistoryID(1<<20, 4)
	restored := &MismatchError{ID: wire.NewBootstrapHistoryID(2<<20, 4)}
	other := &MismatchError{ID: wire.NewBootstrapHistoryID(3<<20, 4)}
	for name, test := range map[string]struct {
		failures            []error
		isPinned, isAdopted bool
	}{
		"every address":                {[]error{restored, restored}, false, true},
		"one that is down":             {[]error{restored, http.ErrServerClosed}, false, false},
		"one without a call":           {[]error{nil, restored}, true, false},
		"two histories":                {[]error{restored, other}, false, false},
		"unpinned, one without a call": {[]error{nil, restored}, false, false},
		"pinned, two histories":        {[]error{restored, other}, true, false},
		"a pinned cluster":             {[]error{restored, http.ErrServerClosed}, true, true},
	} {
		tracker := Tracker{current: firstID, OnChange: func(_, _ [16]byte) {}}
		isAdopted := tracker.AdoptHistory(test.isPinned, test.failures...)
		if isAdopted != test.isAdopted || (tracker.current != firstID) != test.isAdopted {
			t.Errorf("%s: the history is %s, expected an adoption: %t", name, tracker.current, test.isAdopted)
		}
	}
}

func TestTrackerPinsNoClusterThatItsCredentialSelects(t *testing.T) {
	for token, isPinned := range map[string]bool{"": true, "secret": false} {
		var tracker Tracker
		request := &http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
		response := &http.Response{Header: http.Header{}, Request: request, TLS: &tls.ConnectionState{}}
		response.Header.Set(Name, FormatValue(wire.NewBootstrapHistoryID(1<<20, 4)))
		response.Header.Set(wire.ClusterHeader, wire.ClusterID{1}.String())
		err := tracker.CheckResponse(response)
		if tracker.SetHeader(request); err != nil || (request.Header.Get(wire.ClusterHeader) != "") != isPinned {
			t.Errorf("with token %q the error is %v and the header %v, expected a cluster: %t", token, err,
				request.Header, isPinned)
		}
	}
}
