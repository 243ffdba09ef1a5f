package changefeed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/lasterror"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const consumerFileName = "consumers.json"

// consumerRecord is the last report of a named consumer.
type consumerRecord struct {
	Name       string    `json:"name"`
	NextOp     uint64    `json:"next_op"`
	ReportTime time.Time `json:"report_time"`
	// Timestamp is the calendar time of TimestampOp, which is NextOp or an earlier offset of the consumer.
	// It is 0 while that is unknown.
	Timestamp   int64  `json:"timestamp"`
	TimestampOp uint64 `json:"timestamp_op"`
	// CredentialName is that of the first report. The record counts toward its limit.
	CredentialName string `json:"credential_name,omitempty"`
	// IsOwned says that only that credential has reported. Version 0.5 took the reports of any.
	IsOwned bool `json:"is_owned,omitempty"`
}

// consumerTable holds the named consumers. Each reports to every replica, so the table is not replicated.
// It serves only monitoring, and keeps no change from being recycled.
type consumerTable struct {
	options   *Options
	lastError lasterror.Value
	// fileMutex serializes the writes of the file.
	fileMutex sync.Mutex

	mutex sync.Mutex
	// records is ordered by name.
	records []consumerRecord
	isDirty bool
}

// loadConsumerTable starts with no consumers if the file is unreadable; the other replicas still know them.
func loadConsumerTable(options *Options) *consumerTable {
	t := &consumerTable{options: options}
	content, err := vfs.ReadFile(options.FileSystem, consumerFileName, nil)
	if err == nil {
		err = json.Unmarshal(bytes.TrimRight(content, "\x00"), &t.records)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.records = nil
		options.Logger.Warn("the offsets of the named consumers are unreadable", "file", consumerFileName, "error", err)
	}
	return t
}

// findRecord requires mutex.
func (t *consumerTable) findRecord(name string) (index int, exists bool) {
	return slices.BinarySearchFunc(t.records, name, func(record consumerRecord, name string) int {
		return strings.Compare(record.Name, name)
	})
}

// checkLimits returns an error unless the credential may add a record. It requires mutex.
func (t *consumerTable) checkLimits(credentialName string) error {
	credentialRecordCount := 0
	for _, record := range t.records {
		if record.CredentialName == credentialName {
			credentialRecordCount++
		}
	}
	limit := changestream.MaxConsumerCount
	if len(t.records) >= changestream.SharedConsumerCount {
		limit = changestream.ReservedConsumerCount
	}
	if credentialRecordCount >= limit || len(t.records) >= changestream.MaxTotalConsumerCount {
		return fmt.Errorf("%w of %d named consumers per credential or %d in total; remove one with "+
			"packlog tail --forget NAME", ErrBusy, limit, changestream.MaxTotalConsumerCount)
	}
	return nil
}

func (t *consumerTable) list() []consumerRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.records)
}

// selectRecordName returns name, unless that belongs to another credential that is still valid. It requires mutex.
func (t *consumerTable) selectRecordName(credentialName, name string) string {
	qualifiedName := name + changestream.CredentialSeparator + credentialName
	if index, exists := t.findRecord(name); exists {
		record := &t.records[index]
		if record.IsOwned && record.CredentialName != credentialName && t.options.HasCredential(record.CredentialName) {
			return qualifiedName
		}
	}
	if index, exists := t.findRecord(qualifiedName); exists {
		t.records, t.isDirty = slices.Delete(t.records, index, index+1), true
	}
	return name
}

// ReportConsumer records that the consumer called name has processed the changes before nextOp.
func (f *Feed) ReportConsumer(credentialName, name string, nextOp uint64) error {
	if err := changestream.CheckConsumerName(name); err != nil {
		return err
	}
	t := f.consumers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name = t.selectRecordName(credentialName, name)
	index, exists := t.findRecord(name)
	if !exists {
		if err := t.checkLimits(credentialName); err != nil {
			return err
		}
		t.records = slices.Insert(t.records, index, consumerRecord{Name: name, CredentialName: credentialName})
	}
	record := &t.records[index]
	t.isDirty = t.isDirty || record.NextOp != nextOp || !record.IsOwned
	record.CredentialName, record.IsOwned = credentialName, true
	record.NextOp, record.ReportTime = nextOp, f.options.GetTime()
	if nextOp > f.getCompletedOp() {
		record.Timestamp, record.TimestampOp = 0, 0 // nextOp is not executed yet, so it has no timestamp.
	}
	return nil
}

// ForgetConsumer durably ends the tracking of a name under every credential, and reports whether it was tracked.
func (f *Feed) ForgetConsumer(name string) (existed bool, err error) {
	t := f.consumers
	t.mutex.Lock()
	recordCount := len(t.records)
	t.records = slices.DeleteFunc(t.records, func(record consumerRecord) bool {
		return record.Name == name || strings.HasPrefix(record.Name, name+changestream.CredentialSeparator)
	})
	existed = len(t.records) < recordCount
	t.isDirty = t.isDirty || existed
	t.mutex.Unlock()
	return existed, t.store()
}

// store writes the table if it has changed.
func (t *consumerTable) store() error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.mutex.Lock()
	isDue := t.isDirty
	t.isDirty = false
	t.mutex.Unlock()
	if !isDue {
		return nil
	}
	content, err := json.Marshal(t.list())
	if err == nil {
		err = storage.ReplaceFile(t.options.FileSystem, consumerFileName, content)
	}
	if err != nil {
		t.mutex.Lock()
		t.isDirty = true
		t.mutex.Unlock()
	}
	return t.lastError.Set(err)
}

// resolveTimestamps looks up the calendar time of each consumer's next op, while that is easy to read.
func (t *consumerTable) resolveTimestamps(findTimestamp func(op uint64) (timestamp int64, exists bool)) {
	for _, record := range t.list() {
		if record.TimestampOp == record.NextOp {
			continue
		}
		timestamp, isFound := findTimestamp(record.NextOp)
		t.mutex.Lock()
		if index, exists := t.findRecord(record.Name); exists && isFound {
			t.records[index].Timestamp, t.records[index].TimestampOp, t.isDirty = timestamp, record.NextOp, true
		}
		t.mutex.Unlock()
	}
}
