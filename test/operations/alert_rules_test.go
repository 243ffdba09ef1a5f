package operations_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func readTextFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestEveryAlertHasARunbookAndATest(t *testing.T) {
	t.Parallel()
	anchors := map[string]bool{}
	for line := range strings.Lines(readTextFile(t, "../../docs/reference/runbooks.md")) {
		if heading, isHeading := strings.CutPrefix(strings.TrimSpace(line), "## "); isHeading {
			anchors[strings.ReplaceAll(strings.ToLower(heading), " ", "-")] = true
		}
	}
	ruleTests := readTextFile(t, "../../deploy/alerts_test.yml")
	runbookPattern := regexp.MustCompile(`runbook: docs/reference/runbooks.md#(\S+)`)
	rules := strings.Split(readTextFile(t, alertRulesPath), "- alert: ")[1:]
	if len(rules) == 0 {
		t.Fatalf("%s has no rule", alertRulesPath)
	}
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		if match := runbookPattern.FindStringSubmatch(rule); match == nil || !anchors[match[1]] {
			t.Errorf("%s has the runbook %q, expected a section of docs/reference/runbooks.md", name, match)
		}
		if !strings.Contains(ruleTests, `"`+name+`"`) {
			t.Errorf("deploy/alerts_test.yml never fires %s", name)
		}
	}
}
