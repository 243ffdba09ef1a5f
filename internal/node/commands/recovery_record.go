package commands

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A file beside the cluster file has the history of the last recovery. If all replicas of that history are lost, it
// may be the only proof that the surviving ones have an earlier history.

func getRecoveryRecordPath(cluster *config.Cluster) string {
	return filepath.Join(filepath.Dir(cluster.GetPath()), "recovered-"+cluster.ClusterID.String())
}

// readRecoveryRecord returns zero if the file does not exist.
func readRecoveryRecord(cluster *config.Cluster) (id wire.HistoryID, _ error) {
	path := getRecoveryRecordPath(cluster)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return id, nil
	} else if err == nil {
		err = id.UnmarshalText(bytes.TrimSpace(content))
	}
	if err != nil {
		return id, fmt.Errorf("read the history of the last recovery: %w; repair or delete %s", err, path)
	}
	return id, nil
}

func writeRecoveryRecord(cluster *config.Cluster, id wire.HistoryID) error {
	return config.WriteFileAtomically(getRecoveryRecordPath(cluster), []byte(id.String()+"\n"), 0o644)
}
