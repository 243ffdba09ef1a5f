package operations_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestStatusReportsChangedLimitsAsAProblem(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	content = bytes.Replace(content, []byte("= 33554432"), []byte("= 67108864"), 1)
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	d.copyFiles(config.NewReplicaID(0))
	d.waitForStatusText(exitCodeDegraded, "other [limits]")
}
