package packlog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"time"

	"github.com/palomar-seats/packlog/statestore"
)

// Application describes what a cluster runs. Name and NewStateMachine are required.
type Application struct {
	// Name has 1 to 32 lowercase letters, digits, "_" or "-", and starts with a letter. The cluster file, the data
	// directories, the backups and the clients all carry it, and any mismatch is refused.
	Name string

	// NewStateMachine adds the application's arrays to store and returns a state machine on them. All-zero arrays
	// are the state before the first op, so it must not write to them. A process may have several state machines
	// at once, each with its own store, and they must share nothing. An error means that limits is invalid.
	NewStateMachine func(store *statestore.Store, limits Limits) (StateMachine, error)

	// LegacyArrayNames has, by ID, the field that held each array or map in the build for packlog 0.4 or earlier,
	// such as "accounts.balances". Its checkpoints have no names, so they are refused if an array that has the length
	// and the fields of another one is not listed.
	LegacyArrayNames map[uint32]string

	// RulesVersion is the highest [PrepareInfo.RulesVersion] that this build executes. A log must always replay to
	// the results that it gave. So to change what an event does, raise RulesVersion, and keep the previous behavior
	// for prepares with a lower version. A cluster starts to use a version once all its replicas run a build that
	// has it. From then on it refuses older builds. The status command shows it after the log's own version: "2.1"
	// for 1, and "2" for 0. Test each build with packlogtest.CheckRecordedLog, because a cluster notices
	// changed rules only when it replays an op.
	RulesVersion uint8

	// DefaultLimits declares the keys of the [limits.application] table of the cluster file. The init command
	// writes these values there. Never change the default of a key that was added after a cluster's creation.
	DefaultLimits Limits

	// KeepsDataInLog is true if the applied events are the data, and the store does not hold them. A backup then
	// lacks them, so the backup command refuses a cluster without archive_directory. Every replica keeps each op until
	// it is archived, and requests are refused at the limit of the disks, unless delete_unarchived_events is set.
	KeepsDataInLog bool

	// Admission tells gateways what requests cost.
	Admission Admission

	// NewHTTPHandler returns the handler of a node's http_address. The node provides TLS, timeouts and a limit of
	// connections. Without it the node has no HTTP API.
	NewHTTPHandler func(node Node) http.Handler

	// NewMonitorRoutes returns further routes of a node's admin_address, by their http.ServeMux pattern. They are
	// served to the roles that may read the status.
	NewMonitorRoutes func(node Node) map[string]http.HandlerFunc

	// AnswerQuery runs on a replica and answers [Node.QueryState] with a value that has a JSON encoding. It is
	// called concurrently.
	AnswerQuery func(ctx context.Context, state StateReader, query json.RawMessage) (answer any, err error)

	// ParseChangeFilter, if set, lets a replica omit the changes that a subscription's filter does not select. query
	// comes from logclient.ChangeFilter.EncodeQuery. A nil selectsRecord selects every change.
	ParseChangeFilter func(query url.Values) (selectsRecord func(record *[EventSize]byte) bool, err error)

	// GetResultName, if set, makes the metrics count results by their first byte, under the name that it returns.
	GetResultName func(firstByte uint8) string
}

// Limits holds an application's settings by key, such as the capacities of its arrays. They are equal on all
// replicas and fixed for the life of a cluster, so a [StateMachine] may depend on them.
type Limits map[string]int64

var (
	namePattern     = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,31}$`)
	limitKeyPattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,63}$`)
)

// Validate returns an error if a required field is missing or a name is invalid.
func (a *Application) Validate() error {
	switch {
	case a == nil:
		return errors.New("the Application is nil")
	case !namePattern.MatchString(a.Name):
		return fmt.Errorf("the Application.Name is %q, expected a match of %s", a.Name, namePattern)
	case a.NewStateMachine == nil:
		return fmt.Errorf("application %q has no NewStateMachine", a.Name)
	}
	for key := range a.DefaultLimits {
		if !limitKeyPattern.MatchString(key) {
			return fmt.Errorf("application %q has the limit %q, expected a match of %s", a.Name, key, limitKeyPattern)
		}
	}
	return nil
}

// MaxInFlightWeight is the total weight of its unanswered requests from which a connection is not read.
const MaxInFlightWeight = 9000

// Admission lets a gateway keep one client's expensive requests from delaying all others. Each function is
// optional, gets the unvalidated events of one request, and need not be deterministic.
type Admission struct {
	// Scopes enforces the [Scope] of a credential. Without it, no credential can be given one.
	Scopes ScopeChecker
	// ComputeWeight estimates the execution time in units of one simple event, which is the weight of every
	// event by default. It is called concurrently.
	ComputeWeight func(events []byte) int32
	// ComputeScanWeight estimates, in the same units, the work that grows with the state. A request has the larger
	// of the two weights. It is called concurrently.
	ComputeScanWeight func(events []byte) int32
	// IsUrgent selects the requests that an overloaded gateway serves first and refuses last. It is called
	// concurrently.
	IsUrgent func(events []byte) bool
	// IsUrgentHTTP guesses the same from the first bytes of an unparsed HTTP request that waits for a CPU. It affects
	// only the order among the requests of one credential. It is called concurrently.
	IsUrgentHTTP func(start []byte) bool
	// NewHintWeigher is called once for each thread of a gateway.
	NewHintWeigher func() HintWeigher
	// PredictHint returns the bits that a privileged request may add to the hint. Its gateway sets them at once, for
	// the requests behind it. It is called concurrently.
	PredictHint func(events []byte) uint64
}

// HintWeigher returns a lower bound of a request's weight. It is called while the latest hint of the
// primary's [WeightHinter] is not 0. now is a monotonic time.
type HintWeigher func(now time.Duration, hint uint64, events []byte) int32
