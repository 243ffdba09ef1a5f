package operations_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestStatusNamesAChangedSettingUntilTheRestart(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	content = bytes.Replace(content, []byte("loop_count = 1"), []byte("loop_count = 2"), 1)
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	gatewayID := config.NewGatewayID(0)
	d.copyFiles(gatewayID)
	d.waitForStatusText(0, "gateway-0 needs a restart to apply the changed gateway.loop_count.")
	d.terminateNode(gatewayID)
	d.startNode(gatewayID)
	d.waitUntilHealthy()
	if notices := d.getStatus().Notices; len(notices) != 0 {
		t.Errorf("notices after the restart = %q, expected none", notices)
	}
}
