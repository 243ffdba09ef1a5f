package operations_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestTourExample(t *testing.T) {
	t.Parallel()
	const expected = `Without a presale code: sale_paused
One fan, three dates: ok ok customer_limit_exceeded
Wheelchair spaces after the sell-out: ok
Refunded tickets of the cancelled date: 48
Show 101: 50 sold, 50 in the ledger
Show 102: 48 sold, 48 in the ledger
Show 103: 48 sold, 48 in the ledger
Show 104: 48 sold, 48 in the ledger
Show 105: 48 sold, 48 in the ledger
Show 106: 0 sold, 0 in the ledger
`
	python := require.FindProgram(t, "python3")
	d := deployCluster(t, 3, 1)
	output, err := exec.CommandContext(t.Context(), python, "-B", "../../examples/tour/tour.py",
		"https://"+d.cluster.Gateways[0].HTTPAddress, "--credential", d.getCredentialPath("admin"),
		"--database", filepath.Join(t.TempDir(), "tour.sqlite")).CombinedOutput()
	if err != nil || string(output) != expected {
		t.Fatalf("the example ended with error %v and printed\n%s\nexpected\n%s", err, output, expected)
	}
}
