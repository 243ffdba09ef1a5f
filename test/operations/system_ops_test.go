package operations_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSystemStateOutlastsCheckpointsAndFailovers(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	adminClient := admin.NewClient(d.cluster, d.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	requireFirstFormatOp := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		state, err := adminClient.ProposeSystemOp(ctx, system.Op{Barrier: &system.Barrier{}})
		require.NoError(t, err)
		if state.FormatOp != 1 {
			t.Fatalf("a new cluster has FormatOp %d, expected 1", state.FormatOp)
		}
	}
	requireFirstFormatOp()
	d.compareStateHashes()

	ids := d.waitForPrimary()
	err := adminClient.CallWithBody(t.Context(), ids[0], http.MethodPost, "/v1/system-ops", []byte(`{"x":1}`), nil)
	require.ErrorText(t, err, `unknown field "x"`)
	for _, id := range ids {
		d.killNode(id)
	}
	d.startNode(ids[1])
	d.startNode(ids[2])
	requireFirstFormatOp()
}
