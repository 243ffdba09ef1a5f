package commands

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// A file beside the cluster file has the admin.RecoveryRecord. If all replicas of its history are lost, it
// may be the only proof that the surviving ones have an earlier history.

// readRecoveryRecord returns zero if the file does not exist.
func readRecoveryRecord(cluster *config.Cluster) (record admin.RecoveryRecord, err error) {
	err = cluster.ReadRecoveryRecord(&record)
	return record, err
}

// saveRecoveryRecord only reports a failure, because the replicas keep the same facts.
func saveRecoveryRecord(output io.Writer, cluster *config.Cluster, record admin.RecoveryRecord) {
	content, _ := json.Marshal(record) // Every field has an encoding.
	if err := config.WriteFileAtomically(cluster.GetRecoveryRecordPath(), append(content, '\n'), 0o644); err != nil {
		fmt.Fprintf(output, "A later recovery cannot learn of this one from this machine: %v\n", err)
	}
}
