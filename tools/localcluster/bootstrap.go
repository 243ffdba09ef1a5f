package localcluster

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"regexp"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
)

// diskTemporaryDirectory is on a disk where /tmp is a tmpfs.
const diskTemporaryDirectory = "/var/tmp"

// maxSearchedLogSize covers the first starts of a replica.
const maxSearchedLogSize = 1 << 20

// servingLogPattern matches a line that a replica logs only once it has a history.
var servingLogPattern = regexp.MustCompile(`\b(status|state)=normal\b`)

// bootstrap begins the history unless the replicas have one. It fails at once if a node exits meanwhile.
func (c *Cluster) bootstrap(ctx context.Context, knownTraces []string) error {
	if c.options.IsNullServer {
		return nil
	}
	var refusal error
	err := c.retryWhileRunning(ctx, c.GetNodeIDs(), func(ctx context.Context) error {
		err := c.Admin.AttemptBootstrap(ctx, &c.History, knownTraces...)
		if errors.Is(err, admin.ErrEarlierHistory) {
			refusal = err
			return nil
		}
		return err
	})
	if err := cmp.Or(refusal, err); err != nil {
		return err
	}
	return c.Admin.WriteBootstrapRecord(c.History.HistoryID)
}

// findLogTraces finds an earlier history in a directory of a release that wrote no bootstrap record.
func (c *Cluster) findLogTraces() []string {
	path := c.GetLogPath(config.NewReplicaID(0))
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxSearchedLogSize)) // A part of the log may suffice.
	if !servingLogPattern.Match(content) {
		return nil
	}
	return []string{path + " shows that it has served"}
}

// createTemporaryDirectory avoids a memory-backed default, on which the replicas refuse to run.
func createTemporaryDirectory() (string, error) {
	parent := os.TempDir()
	if isMemoryBacked, _ := storage.IsMemoryBacked(parent); isMemoryBacked && os.Getenv("TMPDIR") == "" {
		parent = diskTemporaryDirectory
	}
	return os.MkdirTemp(parent, "packlog-")
}
