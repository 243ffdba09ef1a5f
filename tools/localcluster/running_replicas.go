package localcluster

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
)

// checkReplicasAreStopped refuses an existing cluster file whose replicas somebody has started by hand.
func (c *Cluster) checkReplicasAreStopped() error {
	cluster, err := config.Load(c.ConfigPath, c.options.Overrides...)
	if err != nil {
		return err
	}
	for index := range cluster.Replicas {
		if isReplicaRunning(cluster, index) {
			return fmt.Errorf("%s is already running with %s; stop its cluster or use another directory",
				config.NewReplicaID(index), c.ConfigPath)
		}
	}
	return nil
}

// isReplicaRunning reports whether a process has locked the replica's data directory or its watermark.
func isReplicaRunning(cluster *config.Cluster, index int) bool {
	return isLocked(cluster.GetDataDirectory(index)) ||
		isLocked(storage.GetWatermarkPath(storage.DefaultWatermarkDirectory, cluster.ClusterID, index))
}

func isLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	err = unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // See faultTable.close.
	return errors.Is(err, unix.EWOULDBLOCK)
}
