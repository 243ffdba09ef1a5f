package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
)

// recordDirectoryVariable names the directory of the join record, if that of the cluster file is read-only.
const recordDirectoryVariable = "PACKLOG_RECORD_DIRECTORY"

// getJoinRecordPath returns the path of a file that outlasts the data volume, or "" without a cluster file.
func getJoinRecordPath(cluster *config.Cluster) string {
	if cluster.GetPath() == "" {
		return ""
	}
	directory := cmp.Or(os.Getenv(recordDirectoryVariable), filepath.Dir(cluster.GetPath()))
	return filepath.Join(directory, "joined-"+cluster.ClusterID.String())
}

// writeJoinRecord waits until the replica has a history, and leaves a trace of that on its machine.
func (n *ReplicaNode) writeJoinRecord() {
	path := getJoinRecordPath(n.options.Cluster)
	if _, err := os.Stat(path); err == nil || path == "" {
		return
	}
	for ticks := time.Tick(vsr.TickInterval); !n.hasHistory(); {
		select {
		case <-n.done:
			return
		case <-ticks:
		}
	}
	const content = "A replica has joined a history of this cluster. This file prevents a second bootstrap.\n"
	if err := config.WriteFileAtomically(path, []byte(content), 0o644); err != nil {
		n.options.Logger.Warn("the record that prevents a second bootstrap was not written; set "+
			recordDirectoryVariable+" to a writable directory outside the data volume", "error", err)
	}
}

func (n *ReplicaNode) hasHistory() bool {
	host, err := n.getHost()
	return err == nil && !host.storage.GetHistoryID().IsZero()
}

// isAbsent reports whether err proves that nothing exists at a path.
func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// FindHistoryTraces describes what this replica's machine has of a history, outside the data directory.
func (n *ReplicaNode) FindHistoryTraces() []string {
	traces, id := []string{}, config.NewReplicaID(n.options.Index)
	if n.options.HasEarlierWatermark {
		traces = append(traces, fmt.Sprintf("%s has a watermark in %s", id, storage.DefaultWatermarkDirectory))
	}
	path := getJoinRecordPath(n.options.Cluster)
	if _, err := os.Stat(path); err == nil {
		traces = append(traces, fmt.Sprintf("%s has the file %s", id, path))
	} else if !isAbsent(err) {
		traces = append(traces, fmt.Sprintf("%s may have the record of a history (%v)", id, err))
	}
	for _, archive := range n.options.Archives {
		logs, err := storage.ListArchive(archive)
		checkpoints, checkpointsErr := storage.ListArchivedCheckpoints(archive)
		if err = cmp.Or(err, checkpointsErr); err != nil && !isAbsent(err) {
			traces = append(traces, fmt.Sprintf("%s cannot list its archive, so that counts as used until the store "+
				"is repaired (%v)", id, err))
		} else if len(logs)+len(checkpoints) > 0 {
			traces = append(traces,
				fmt.Sprintf("%s has an archive in %s, which a new cluster must not use", id, archive))
		}
	}
	return traces
}
