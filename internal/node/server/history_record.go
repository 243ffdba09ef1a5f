package server

import (
	"bytes"
	"fmt"
	"os"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A forced quorum consumes a seal without its witnesses, so those would accept a snapshot of the sealed volume. The
// history record is outside that volume. It names the last history that the replica has entered on this machine, once
// one of them was a fork.

func getHistoryRecordPath(options *ReplicaNodeOptions) string {
	if path := getJoinRecordPath(options.Cluster); path != "" {
		return fmt.Sprintf("%s-%d.history", path, options.Index)
	}
	return ""
}

// readHistoryRecord returns zero without a readable record.
func readHistoryRecord(options *ReplicaNodeOptions) (id wire.HistoryID) {
	content, err := os.ReadFile(getHistoryRecordPath(options))
	if err != nil || id.UnmarshalText(bytes.TrimSpace(content)) != nil {
		return wire.HistoryID{}
	}
	return id
}

func writeHistoryRecord(options *ReplicaNodeOptions, id wire.HistoryID) {
	path := getHistoryRecordPath(options)
	if path == "" || id.GetForkNumber() == 0 && readHistoryRecord(options).IsZero() {
		return
	}
	if err := config.WriteFileAtomically(path, []byte(id.String()+"\n"), 0o644); err != nil {
		options.Logger.Warn("the record that invalidates the seals of earlier histories was not written; set "+
			recordDirectoryVariable+" to a writable directory outside the data volume", "error", err)
	}
}
