package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// A file beside the cluster file has the admin.RecoveryRecord. If all replicas of its history are lost, it
// may be the only proof that the surviving ones have an earlier history.

func getRecoveryRecordPath(cluster *config.Cluster) string {
	return filepath.Join(filepath.Dir(cluster.GetPath()), "recovered-"+cluster.ClusterID.String())
}

// readRecoveryRecord returns zero if the file does not exist.
func readRecoveryRecord(cluster *config.Cluster) (record admin.RecoveryRecord, _ error) {
	path := getRecoveryRecordPath(cluster)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil
	} else if err == nil {
		err = json.Unmarshal(config.TrimByteOrderMark(content), &record)
	}
	if err != nil {
		return record, fmt.Errorf("read the record of the last recovery: %w; repair or delete %s", err, path)
	}
	return record, nil
}

// saveRecoveryRecord only reports a failure, because the replicas keep the same facts.
func saveRecoveryRecord(output io.Writer, cluster *config.Cluster, record admin.RecoveryRecord) {
	content, _ := json.Marshal(record) // Every field has an encoding.
	if err := config.WriteFileAtomically(getRecoveryRecordPath(cluster), append(content, '\n'), 0o644); err != nil {
		fmt.Fprintf(output, "A later recovery cannot learn of this one from this machine: %v\n", err)
	}
}
