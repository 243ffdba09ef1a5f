package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// A file beside the cluster file has the admin.RecoveryRecord. If all replicas of its history are lost, it
// may be the only proof that the surviving ones have an earlier history.

// lockRecoveryRecord excludes other runs until unlock or the end of the process, since each replaces the whole record.
// It locks a file of its own, which is never renamed or removed.
func lockRecoveryRecord(cluster *config.Cluster) (unlock func(), _ error) {
	recordPath := cluster.GetRecoveryRecordPath()
	path := filepath.Join(filepath.Dir(recordPath), "."+filepath.Base(recordPath)+".lock")
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644) // NFS locks only a writable file.
	if err != nil {
		file, err = os.Open(path) // Another user may own it.
	}
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil // This run can create no file there, which saveRecoveryRecord reports.
	} else if err == nil {
		if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return func() { _ = file.Close() }, nil
		}
		_ = file.Close()
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("another packlog recover is running with the record %s; wait for it or stop it, and "+
			"repeat the command", recordPath)
	}
	return nil, fmt.Errorf("lock %s: %w; correct that, or copy the cluster file and the record to a local directory",
		path, err)
}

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
