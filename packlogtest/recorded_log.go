package packlogtest

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
)

// DefaultPrepareCount is the default of [RecordingOptions.PrepareCount].
const DefaultPrepareCount = 500

const (
	maxRecordedEventCount = 4
	maxRecordedInterval   = 50 * time.Millisecond
)

var recordFlag = flag.Bool("packlog.record", false, "let packlogtest.CheckRecordedLog record a new rules version")

// RecordingOptions configures [CheckRecordedLog]. Only GenerateEvent is required.
type RecordingOptions struct {
	// GenerateEvent is as in [SimulationOptions]. It is called only to record, so it may change at any time.
	GenerateEvent func(random *rand.Rand, event []byte)
	// Limits replaces values of [packlog.Application.DefaultLimits] in a new file. An existing file keeps its own.
	Limits packlog.Limits
	// PrepareCount is the number of prepares to record for a rules version. Each has one request of 1 to 4 events,
	// and follows the previous one by up to 50 ms.
	PrepareCount int
	// Path is the file. The default is testdata/NAME.jsonl, with the application's name.
	Path string
}

// recordedPrepare is one line of the file. Events and Results are hexadecimal, without trailing zero bytes.
type recordedPrepare struct {
	Limits       packlog.Limits `json:"limits,omitempty"` // Only in the first line.
	Time         time.Time      `json:"time"`
	RulesVersion uint8          `json:"rules_version"`
	IsPrivileged bool           `json:"is_privileged,omitempty"`
	Events       []string       `json:"events"`
	Results      []string       `json:"results"`
	StateHash    uint64         `json:"state_hash,string"`
	// RecordsHash is 0 in a line that was recorded without a packlog.ChangeRecorder, or by release 0.3.
	RecordsHash uint64 `json:"records_hash,string,omitempty"`
}

// CheckRecordedLog fails the test if application has changed what an event does under an existing
// [packlog.Application.RulesVersion]. Such a build would replay a cluster's log to other results than its clients got.
//
// It replays a log from a file, and compares the results, the arrays and the records of a [packlog.ChangeRecorder]
// after each prepare.
//
// It also fails if the file lacks the current RulesVersion, until "go test -packlog.record" appends that. Commit
// the file. Delete the lines of a version only if no cluster has run it.
func CheckRecordedLog(t testing.TB, application *packlog.Application, options RecordingOptions) {
	t.Helper()
	if err := checkRecordedLog(application, options, *recordFlag); err != nil {
		t.Fatalf("packlogtest: %v", err)
	}
}

func checkRecordedLog(application *packlog.Application, options RecordingOptions, mayRecord bool) error {
	application, err := applyLimits(application, options.Limits)
	if err != nil {
		return err
	}
	if options.GenerateEvent == nil || options.PrepareCount < 0 {
		return errors.New("RecordingOptions has a nil GenerateEvent or a negative PrepareCount")
	}
	path := cmp.Or(options.Path, filepath.Join("testdata", application.Name+".jsonl"))
	prepares, err := readRecording(path)
	if err == nil && len(prepares) > 0 {
		application, err = applyLimits(application, prepares[0].Limits)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	replayer, err := newReplayer(application)
	if err != nil {
		return err
	}
	defer replayer.store.Close()
	for index, prepare := range prepares {
		if err := replayer.verifyPrepare(prepare); err != nil {
			return fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
	}
	if len(prepares) > 0 && prepares[len(prepares)-1].RulesVersion == application.RulesVersion {
		return nil
	}
	if !mayRecord {
		return fmt.Errorf("%s lacks rules version %d; run this test with -packlog.record, and commit that file",
			path, application.RulesVersion)
	}
	prepares = append(prepares, recordPrepares(replayer, options)...)
	prepares[0].Limits = application.DefaultLimits
	return writeRecording(path, prepares)
}

func recordPrepares(replayer *replayer, options RecordingOptions) (prepares []recordedPrepare) {
	random := rand.New(rand.NewPCG(replayer.head.Op, 0))
	for range cmp.Or(options.PrepareCount, DefaultPrepareCount) {
		prepare := recordedPrepare{
			Time:         replayer.head.Time.Add(time.Duration(1 + random.Int64N(int64(maxRecordedInterval)))),
			RulesVersion: replayer.maxRulesVersion,
			IsPrivileged: random.IntN(2) == 0,
		}
		events := make([]byte, (1+random.IntN(maxRecordedEventCount))*packlog.EventSize)
		for event := range slices.Chunk(events, packlog.EventSize) {
			options.GenerateEvent(random, event)
		}
		prepare.Events = encodeItems(events, packlog.EventSize)
		prepare.Results, prepare.StateHash = replayer.applyPrepare(prepare, events)
		prepare.RecordsHash = replayer.hashRecords()
		prepares = append(prepares, prepare)
	}
	return prepares
}

func encodeItems(data []byte, itemSize int) (texts []string) {
	for item := range slices.Chunk(data, itemSize) {
		texts = append(texts, hex.EncodeToString(bytes.TrimRight(item, "\x00")))
	}
	return texts
}

func (p recordedPrepare) decodeEvents() ([]byte, error) {
	if len(p.Events) != len(p.Results) {
		return nil, fmt.Errorf("the line has %d events but %d results", len(p.Events), len(p.Results))
	}
	events := make([]byte, len(p.Events)*packlog.EventSize)
	for index, text := range p.Events {
		event, err := hex.DecodeString(text)
		if err != nil || len(event) > packlog.EventSize {
			return nil, fmt.Errorf("event %d is %q, expected up to %d hexadecimal bytes", index, text,
				packlog.EventSize)
		}
		copy(events[index*packlog.EventSize:], event)
	}
	return events, nil
}

// readRecording returns no prepares if the file does not exist.
func readRecording(path string) (prepares []recordedPrepare, err error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range bytes.Lines(content) {
		var prepare recordedPrepare
		if err := json.Unmarshal(line, &prepare); err != nil {
			return nil, fmt.Errorf("line %d: %w", len(prepares)+1, err)
		}
		prepares = append(prepares, prepare)
	}
	return prepares, nil
}

func writeRecording(path string, prepares []recordedPrepare) error {
	var content bytes.Buffer
	for _, prepare := range prepares {
		if err := json.NewEncoder(&content).Encode(prepare); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}
