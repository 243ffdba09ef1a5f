package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The table of deleted labels has space for those of five shows. Without a label, the HTTP API answers with 410.
func TestKnownBugLaterDeletionsEvictTheLabelsOfARedelivery(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 512, MaxSectionCount: 500})
	for show := range uint32(8) {
		h.createLabeledShow(show)
		h.closeAndDeleteShow(show)
		h.finishReclamation()
		require.NoError(t, h.checkLabelReads(show))
	}
	knownbug.ExpectFailure(t, h.checkLabelReads(0))
}
