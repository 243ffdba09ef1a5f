package server

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
)

// FindHistoryTraces describes what this replica's machine has of a history, outside the data directory.
func (n *ReplicaNode) FindHistoryTraces() []string {
	traces, id := []string{}, config.NewReplicaID(n.options.Index)
	if n.options.HasEarlierWatermark {
		traces = append(traces, fmt.Sprintf("%s has a watermark in %s", id, storage.DefaultWatermarkDirectory))
	}
	if archive := n.options.ArchiveFileSystem; archive != nil {
		// The directory need not exist yet, and the status reports one that is unreadable.
		logs, _ := storage.ListArchive(archive)
		checkpoints, _ := storage.ListArchivedCheckpoints(archive)
		if len(logs)+len(checkpoints) > 0 {
			directory := n.options.Cluster.GetArchiveDirectory(id.Index)
			traces = append(traces,
				fmt.Sprintf("%s has an archive in %s, which a new cluster must not use", id, directory))
		}
	}
	return traces
}
