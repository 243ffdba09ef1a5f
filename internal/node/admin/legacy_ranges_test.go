package admin

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestMissingOpsAreAProblemDuringAnUpgrade(t *testing.T) {
	const withoutArchive = `{"oldest_replayable_op": 30}`
	for _, test := range []struct {
		legacyStatus                    string
		allowsMissingOps                bool
		expectedProblem, expectedNotice string
	}{
		{withoutArchive, false, "ops 1 to 19", ""},
		{withoutArchive, true, "", "ops 1 to 19"},
		{`{"oldest_replayable_op": 15, "archive_ranges": [{"first_op": 1, "last_op": 9}]}`, false, "ops 10 to 14", ""},
		{`{"oldest_replayable_op": 30, "archive_ranges": [{"first_op": 1, "last_op": 29}]}`, false, "", "0.4 has"},
		{`{"oldest_replayable_op": 1}`, false, "", "0.4 has"},
	} {
		upgraded := &replica.Status{MaxRulesVersion: wire.LatestRulesVersion}
		upgraded.Feed.MissingRanges = []catalog.OpRange{{FirstOp: 1, LastOp: 19}}
		legacy := &replica.Status{MaxRulesVersion: wire.RulesVersion3, HeadOp: 50}
		require.NoError(t, json.Unmarshal([]byte(test.legacyStatus), legacy))
		status := ClusterStatus{allowsMissingOps: test.allowsMissingOps}
		status.checkMissingRanges([]*replica.Status{upgraded, upgraded, legacy})
		hasText := func(lines []string, expected string) bool {
			return (len(lines) == 0) == (expected == "") && strings.Contains(strings.Join(lines, "\n"), expected)
		}
		if !hasText(status.Problems, test.expectedProblem) || !hasText(status.Notices, test.expectedNotice) {
			t.Errorf("%+v gives the problems %q and the notices %q", test, status.Problems, status.Notices)
		}
	}
}
