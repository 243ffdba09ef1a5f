package operations_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// mountVolume puts the data directory of id on a new file system.
func (d *deployment) mountVolume(id config.NodeID) {
	t, imagePath := d.t, filepath.Join(d.t.TempDir(), "image")
	require.Prerequisite(t, "mkfs.ext4", exec.CommandContext(t.Context(), "mkfs.ext4", "-q", imagePath, "4G").Run())
	require.Prerequisite(t, "a loop device",
		exec.CommandContext(t.Context(), "mount", "-o", "loop,X-mount.mkdir", imagePath, d.getDataDirectory(id)).Run())
	t.Cleanup(func() { require.NoError(t, unix.Unmount(d.getDataDirectory(id), unix.MNT_DETACH)) })
}

// freezeVolume follows mountVolume.
func (d *deployment) freezeVolume(id config.NodeID) (thawVolume func()) {
	path := d.getDataDirectory(id)
	require.Prerequisite(d.t, "fsfreeze", exec.Command("fsfreeze", "--freeze", path).Run())
	thawVolume = sync.OnceFunc(func() { require.NoError(d.t, exec.Command("fsfreeze", "--unfreeze", path).Run()) })
	d.t.Cleanup(thawVolume)
	return thawVolume
}

// The write of a primary waits in its log worker, and that of a backup can block its event loop.
func TestStalledDiskIsReportedUntilItsWriteCompletes(t *testing.T) {
	t.Parallel()
	for role, position := range map[string]int{"primary": 0, "backup": 1} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			d := initializeCluster(t, 3, 0)
			for _, id := range d.getReplicaIDs() {
				d.mountVolume(id)
			}
			d.startAllNodes()
			d.createSeats()
			id := d.waitForPrimary()[position]
			thawVolume := d.freezeVolume(id)
			d.waitForStatusText(exitCodeDegraded, id.String()+" is not ready: its disk has stalled")
			d.waitForStatusText(exitCodeDegraded, "2 of 3")
			address, header := d.cluster.Replicas[id.Index].AdminAddress, d.getBearerHeader("monitor")
			if code, _ := d.callListener(address, http.MethodGet, "/readyz", header); code == http.StatusOK {
				t.Errorf("/readyz of %s succeeds", id)
			}
			waitUntil(t, func() error {
				_, metrics := d.callListener(address, http.MethodGet, "/metrics", header)
				if !strings.Contains(metrics, "packlog_replica_storage_error 1") {
					return fmt.Errorf("the metrics of %s have no storage error", id)
				}
				return nil
			})
			d.holdSeat(0)
			thawVolume()
			d.waitUntilHealthy()
		})
	}
}
