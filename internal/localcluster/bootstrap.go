package localcluster

import (
	"context"
	"os"

	"github.com/palomar-seats/packlog/internal/admin"
	"github.com/palomar-seats/packlog/internal/storage"
)

// diskTemporaryDirectory is on a disk where /tmp is a tmpfs.
const diskTemporaryDirectory = "/var/tmp"

// bootstrap begins the history unless the replicas have one. It fails at once if a node exits meanwhile.
func (c *Cluster) bootstrap(ctx context.Context) error {
	if c.options.IsNullServer {
		return nil
	}
	return c.retryWhileRunning(ctx, c.GetNodeIDs(), func(ctx context.Context) error {
		return c.Admin.AttemptBootstrap(ctx, &admin.BootstrapResult{})
	})
}

// createTemporaryDirectory avoids a memory-backed default, on which the replicas refuse to run.
func createTemporaryDirectory() (string, error) {
	parent := os.TempDir()
	if isMemoryBacked, _ := storage.IsMemoryBacked(parent); isMemoryBacked && os.Getenv("TMPDIR") == "" {
		parent = diskTemporaryDirectory
	}
	return os.MkdirTemp(parent, "packlog-")
}
