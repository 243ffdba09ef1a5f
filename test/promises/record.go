package main

import (
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/reservation"
)

// The sections of the show that a run creates.
const (
	seatedSection = iota // Contended seats.
	poolSection          // A contended general admission pool.
	markerSection        // A pool that never sells out; see request.

	seatCount    = 96
	poolCapacity = 12
)

type outcome uint8

const (
	outcomeAcknowledged outcome = iota + 1
	outcomeNotApplied
	outcomeUnknown
	outcomeUnclassified // The error matches both documented outcomes, or neither.
)

// httpClientIndex is the Client of HTTP requests, which have no session and no mutual order.
const httpClientIndex = -1

// request is one write and its response. Its first event holds a marker ticket under a unique
// reservation ID and its last event releases it. Each execution therefore leaves a pair of changes
// in the feed, even if all other events are rejected, and the pair reveals the log position.
type request struct {
	Client     int // The requests of one client are recorded in submission order.
	Start, End time.Duration
	Events     []reservation.Event
	Outcome    outcome
	Error      string
	// History is the one that has acknowledged the request, if the response names it.
	History historyPrefix
	// HTTPCaller numbers the sender of an acknowledged HTTP request from 1.
	HTTPCaller int
	Results    []reservation.Result
	// ReplayedResults is the response to a repetition with the same Idempotency-Key.
	ReplayedResults []reservation.Result
	// ReusesKey marks a request under the Idempotency-Key of an acknowledged, different request.
	ReusesKey bool
	// IsUnauthorized marks a request whose credential was revoked, or lacks the role or the scope for it.
	IsUnauthorized bool
	// IsForbidden and IsLimited say that the credential's scope or limit has refused an attempt.
	IsForbidden, IsLimited bool
	Credential             string // Empty for record.DefaultCredential.
	// LacksSequence marks an HTTP request that may reach the previous release, whose JSON results have none.
	LacksSequence bool
	IsInVenue     bool
	// MayMeetPause marks a request of a restricted credential that a paused sale must reject as a whole.
	MayMeetPause bool
	// Labels has those of each HTTP result in the venue.
	Labels []resultLabels
	// An event log returns these instead of Results and ReplayedResults.
	Positions, ReplayedPositions []eventlog.Position
}

func (r *request) getID() reservation.ID { return r.Events[0].ReservationID }

// setError records the error of one attempt, if it has one.
func (r *request) setError(err error) {
	if err != nil {
		r.Error = err.Error()
		r.IsForbidden = r.IsForbidden || errors.Is(err, client.ErrForbidden)
		r.IsLimited = r.IsLimited || errors.Is(err, client.ErrLimitExceeded)
	}
}

// String identifies the request in a violation.
func (r *request) String() string {
	return fmt.Sprintf("request %s (client %d, %v to %v)", r.getID(), r.Client, r.Start, r.End)
}

// seatRead is a successful lookup of one seat that was sent without any write.
type seatRead struct {
	Start, End time.Duration
	Seat       uint32
	State      reservation.SeatState
	Owner      reservation.ID
}

// feedRange summarizes the changes in [From, Next) that one replica served.
type feedRange struct {
	Replica     int
	From, Next  client.Offset
	Digest      uint64
	SequenceSum uint64        // Of an event log's entries.
	End         time.Duration // When the changes arrived.
	// IsComplete marks a read that began at Start and has reported the end of the feed.
	IsComplete bool
	Start      time.Duration
}

func (r *feedRange) addBatch(batch feedBatch, end time.Duration) {
	r.Next, r.End = batch.NextOffset, end
	for index := range batch.Changes {
		r.Digest = updateDigest(r.Digest, &batch.Changes[index])
	}
	for _, entry := range batch.sequences {
		r.SequenceSum += entry.Sequence
	}
}

// snapshot is a complete feed snapshot, and the offset that follows it.
type snapshot struct {
	Seats []client.Change
	Next  client.Offset
	End   time.Duration // When the last block arrived.
}

type interval struct {
	Name       string
	Start, End time.Duration
}

// record is everything that the clients of one run observed. Times count from the start of the run
// on one monotonic clock.
type record struct {
	StartTime time.Time // The wall clock at time 0.
	Requests  []*request
	Reads     []seatRead
	Feed      []client.Change // The changes of the run's shows, from their creation to FeedEnd.
	FeedEnd   client.Offset
	Ranges    []feedRange
	Snapshots []snapshot
	SeatMaps  []seatMapRead
	Counts    []countsRead
	Faults    []interval
	Outages   []interval // No majority could legitimately commit throughout each of them.
	Failures  []string   // Expectations that failed during the run, such as recovery after a fault.
	// RollbackCount is the number of times that a local replica discarded prepares that it had executed.
	RollbackCount uint64
	IsEventLog    bool
	Sequences     []entrySequence // In an event log, one for each element of Feed.
	StartsEmpty   bool            // The cluster had no request before the run.
	// DefaultCredential is "admin", or empty without TLS.
	DefaultCredential string
	// A run with an archive sets these.
	Backups  []backup // From the oldest that a prune has kept.
	Restored *restoration
	Listings []listing
	// RetainedStart is the first change that a prune or archive_retention must have kept.
	RetainedStart client.Offset
	// A run with forks sets these. Feed is then that of the present history, which is HistoryID.
	Forks       []fork
	HistoryID   [16]byte
	RewindCount int // How often the consumer had read beyond a fork.
	// UpgradeTime is when the last node of the previous release had stopped, or 0 without an upgrade.
	UpgradeTime time.Duration
}

var digestTable = crc64.MakeTable(crc64.ECMA)

func updateDigest(digest uint64, change *client.Change) uint64 {
	data, _ := binary.Append(nil, binary.LittleEndian, &change.Event) // An Event has a fixed size.
	for _, value := range []uint64{change.Offset.Op, uint64(change.Offset.Index), uint64(change.Timestamp),
		uint64(change.State), uint64(change.ExpiresAt)} {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	return crc64.Update(digest, digestTable, append(data, change.Credential+change.PriceLevel...))
}

func saveRecord(path string, history *record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	return errors.Join(gob.NewEncoder(compressor).Encode(history), compressor.Close(), file.Close())
}

func loadRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history := new(record)
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(history)
	}
	if err != nil {
		return nil, fmt.Errorf("decode record %s: %w", path, err)
	}
	return history, nil
}
