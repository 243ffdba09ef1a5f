package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetRecoveryRecordPath returns the file beside the cluster file in which "packlog recover" records its forks.
func (c *Cluster) GetRecoveryRecordPath() string {
	return filepath.Join(filepath.Dir(c.GetPath()), "recovered-"+c.ClusterID.String())
}

// ReadRecoveryRecord decodes that file into record. It does nothing if the file does not exist.
func (c *Cluster) ReadRecoveryRecord(record any) error {
	path := c.GetRecoveryRecordPath()
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(TrimByteOrderMark(content), record)
	}
	if err != nil {
		return fmt.Errorf("read the record of the last recovery: %w; repair or delete %s", err, path)
	}
	return nil
}

// GetRecoveredHistoryID returns the last fork that the file had at Load, or zero. Whoever has it refuses the histories
// that it replaces. The fork of an unfinished recovery counts, because it may serve.
func (c *Cluster) GetRecoveredHistoryID() wire.HistoryID {
	if c.source == nil {
		return wire.HistoryID{}
	}
	return cmp.Or(c.source.pendingID, c.source.recoveredID)
}

// IgnorePendingFork makes GetRecoveredHistoryID omit the fork of an unfinished recovery, for its repetition.
func (c *Cluster) IgnorePendingFork() {
	if c.source != nil {
		c.source.pendingID = wire.HistoryID{}
	}
}

func (c *Cluster) loadRecoveredHistoryID() error {
	type fork struct {
		ID wire.HistoryID `json:"history_id"`
	}
	var record struct {
		fork
		PendingForks []fork `json:"pending_forks"`
	}
	err := c.ReadRecoveryRecord(&record)
	if record.ID.GetForkNumber() > 0 {
		c.source.recoveredID = record.ID
	}
	for _, pending := range record.PendingForks { // They ascend.
		if !record.ID.IsSuccessorOf(pending.ID) {
			c.source.pendingID = pending.ID
		}
	}
	return err
}
