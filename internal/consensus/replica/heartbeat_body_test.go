package replica

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestHeartbeatHasBothViewStartsAndResultsReport(t *testing.T) {
	starts := []wire.ViewStart{{View: 1, Op: 1}, {View: 3, Op: 5, ParentView: 1, ChecksumPrefix: 9, CommittedMask: 2}}
	publisher := resultPublisher{agreement: *newResultAgreement(3)}
	publisher.agreement.executeUntil(7, wire.RulesVersion3)
	for count := range len(starts) + 1 {
		body := wire.AppendViewStarts(nil, starts[:count])
		if _, exists := wire.ParseResultsReport(body); exists {
			t.Errorf("%d view starts alone parse as a report", count)
		}
		message := publisher.attachReport(&wire.PeerMessage{Type: wire.PeerHeartbeat, Body: body})
		if actual := slices.Collect(message.IterateViewStarts); !slices.Equal(actual, starts[:count]) {
			t.Errorf("the view starts are %v, expected %v", actual, starts[:count])
		}
		report, exists := wire.ParseResultsReport(message.Body)
		if !exists || report != (wire.ResultsReport{Op: 7, Digest: 7}) {
			t.Errorf("%d view starts: report %v, exists %t", count, report, exists)
		}
	}
}
