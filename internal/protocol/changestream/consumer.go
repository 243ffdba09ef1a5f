package changestream

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// A replica tracks up to MaxConsumerCount named consumers of one credential, and MaxTotalConsumerCount of all.
// From SharedConsumerCount on, a credential may have only ReservedConsumerCount.
const (
	MaxConsumerCount      = 64
	SharedConsumerCount   = 4 * MaxConsumerCount
	ReservedConsumerCount = 4
	MaxTotalConsumerCount = 2 * SharedConsumerCount
)

// CredentialSeparator joins a consumer's name and its credential, if another credential has that name.
const CredentialSeparator = "@"

var consumerNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckConsumerName returns an error unless name is a valid name of a consumer.
func CheckConsumerName(name string) error {
	if !consumerNamePattern.MatchString(name) {
		return fmt.Errorf("the consumer name is %.80q, expected a letter or digit and up to 63 letters, digits, "+
			"periods, underscores or hyphens", name)
	}
	return nil
}

// FeedStatus describes one replica's change feed for monitoring.
type FeedStatus struct {
	// OldestOp is the first op from which the replica can serve every later one.
	OldestOp uint64 `json:"oldest_op"`
	// Error is the current failure to store changes, a checkpoint for replays or the consumers' offsets.
	Error string `json:"error,omitempty"`
	// MissingRanges are the required ops that the replica cannot replay from an archive or, if it has none, from its
	// log. Another replica may have them.
	MissingRanges []catalog.OpRange `json:"missing_ranges,omitempty"`
	// IsArchiveUnlisted says that MissingRanges is unknown, because the replica has no current listing of its archive.
	IsArchiveUnlisted bool `json:"is_archive_unlisted,omitempty"`
	// Stores has an element for each store in the replica's cluster file.
	Stores []StoreStatus `json:"stores,omitempty"`
	// CatalogError says why the catalog does not describe the replica's archive.
	CatalogError string `json:"catalog_error,omitempty"`
	// Consumers is ordered by name.
	Consumers []ConsumerStatus `json:"consumers,omitempty"`
}

// ConsumerStatus describes a named consumer, whether or not it is running.
type ConsumerStatus struct {
	Name string `json:"name"`
	// NextOp is the op of the first change that the consumer had not processed at ReportTime.
	NextOp     uint64    `json:"next_op"`
	ReportTime time.Time `json:"report_time"`
	// LagOpCount counts the committed ops from NextOp on, and LagSeconds is the logged time that they span.
	LagOpCount uint64 `json:"lag_op_count"`
	LagSeconds uint64 `json:"lag_seconds"`
	// RetentionUsedPercent rises to 100 as the replica approaches the loss of NextOp. It is 0 if the archive
	// or a log that is never recycled keeps NextOp, and 100 only if IsLost.
	RetentionUsedPercent uint64 `json:"retention_used_percent"`
	IsLost               bool   `json:"is_lost"`
}

// MergeConsumers returns, ordered by name, each consumer's status on the replica that keeps its offset longest.
func MergeConsumers(perReplica ...[]ConsumerStatus) []ConsumerStatus {
	merged := slices.Concat(perReplica...)
	slices.SortFunc(merged, func(a, b ConsumerStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.RetentionUsedPercent, b.RetentionUsedPercent),
			b.ReportTime.Compare(a.ReportTime))
	})
	return slices.CompactFunc(merged, func(a, b ConsumerStatus) bool { return a.Name == b.Name })
}
