// Package replay rebuilds the replicated state outside a replica's own
// execution, from a checkpoint and the committed log after it. Restore and the
// change feed use it.
package replay

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/statestore"
)

// State is one copy of the replicated state. One goroutine uses it.
type State struct {
	Store    *arraystore.Store
	Executor *executor.Executor
	Machine  packlog.StateMachine
	// RulesVersion is packlog.Application.RulesVersion.
	RulesVersion uint8
	// Head is the last prepare that Apply executed, or the head of the checkpoint.
	Head wire.PrepareHeader
	// EarlierResults makes Apply fail if the execution does not reproduce them.
	EarlierResults executor.ResultsRecord
	// AllowsChangedResults turns CheckLoggedResults off.
	AllowsChangedResults bool

	recentDigests recentDigests
	// checked is the last digest that has matched one of the first execution.
	checked opDigest
	// pendingRestore is set from ApplyRestore until RecordRestore or ResumeRestore.
	pendingRestore *pendingRestore
}

// NewState returns the state at op 0, or arraystore.ErrAddressSpace. The caller must Close it.
func NewState(application *packlog.Application, limits config.Limits) (*State, error) {
	sessionLimits := session.Limits{
		MaxSessionCount: limits.MaxSessionCount,
		IdleTimeout:     time.Duration(limits.SessionIdleTimeout),
		ReplyCacheBytes: int64(limits.ReplyCacheBytes),
		KeyWindow:       time.Duration(limits.IdempotencyKeyWindow),
		KeyTableBytes:   int64(limits.IdempotencyKeyBytes),
		IsRaisable:      true,
	}
	applicationLimits := limits.GetApplicationLimits(application.DefaultLimits)
	state, err := NewCustomState(application, applicationLimits, sessionLimits, arraystore.Options{})
	if err == nil && application.Name != wire.DefaultApplication { // Ticketing guards every write.
		state.Store.SaveUntrackedWrites()
		state.Executor.AddRecordsToDigest()
	}
	return state, err
}

// NewCustomState is NewState with settings that a cluster file cannot express.
func NewCustomState(
	application *packlog.Application, limits packlog.Limits, sessionLimits session.Limits, options arraystore.Options,
) (*State, error) {
	state := &State{Store: arraystore.New(options), RulesVersion: application.RulesVersion}
	var machineError error
	err := state.Store.Reserve(func() { machineError = state.addArrays(application, limits, sessionLimits) })
	if err != nil {
		return nil, err
	}
	if machineError != nil {
		state.Close()
		return nil, fmt.Errorf("NewStateMachine of application %q: %w", application.Name, machineError)
	}
	state.Executor.Reload() // NewStateMachine need not build the derived fields of the empty state.
	return state, nil
}

func (s *State) addArrays(
	application *packlog.Application, limits packlog.Limits, sessionLimits session.Limits,
) (err error) {
	s.Machine, err = application.NewStateMachine((*statestore.Store)(s.Store), limits)
	switch {
	case err != nil:
		return err
	case s.Machine == nil:
		return errors.New("it returned neither a state machine nor an error")
	case s.Store.HasDirtyChunks():
		return errors.New("it wrote to an array, which a reset would undo; initialize the state in BeginPrepare")
	}
	s.Executor = executor.New(s.Store, sessionLimits, s.Machine)
	if application.KeepsDataInLog {
		s.Executor.UseCatalogLineage()
	}
	if application.Name == wire.DefaultApplication { // Released builds must be able to load its checkpoints.
		s.Executor.AddResultsDigestFromRules3(s.Store)
		return nil
	}
	s.Executor.AddResultsDigest(s.Store)
	s.Store.LimitHugePages()
	s.Store.SetLegacyNames(application.LegacyArrayNames)
	if err := cmp.Or(arraystore.NameArrays(s.Store, s.Machine), arraystore.CheckFields(s.Machine)); err != nil {
		return err
	}
	return s.Store.RecordLayouts()
}

// FinishLoading follows the Store.LoadChunk calls for the checkpoint at head.
func (s *State) FinishLoading(head wire.PrepareHeader) error {
	if err := s.Store.CheckLayouts(); err != nil {
		return err
	}
	s.Head, s.pendingRestore = head, nil
	s.Executor.Reload()
	s.markHeadChecked()
	return nil
}

// Apply executes the committed prepare that follows Head.
func (s *State) Apply(prepare *wire.Prepare) error {
	if err := s.ResumeRestore(prepare.Parent); err != nil {
		return err
	}
	if err := s.checkIsExecutable(s.Head, prepare.PrepareHeader); err != nil {
		return err
	}
	return s.executeAndCheck(&prepare.PrepareHeader, func() { s.Executor.Execute(prepare, false) })
}

func (s *State) checkIsExecutable(head, next wire.PrepareHeader) error {
	return cmp.Or(CheckSuccessor(head, next), s.CheckRules(next))
}

// executeAndCheck advances Head to header by execute, and compares the results with the earlier ones.
func (s *State) executeAndCheck(header *wire.PrepareHeader, execute func()) error {
	if err := s.CheckLoggedResults(header); err != nil {
		return err
	}
	execute()
	s.Head = *header
	err := s.EarlierResults.CheckReplay(&s.Head, s.Executor.GetResultsDigest())
	if err == nil && s.EarlierResults.Checksum == s.Head.Checksum {
		s.markHeadChecked()
	}
	return err
}

// CheckRules returns wire.ErrUnknownRules for a prepare, or the head of a checkpoint, of a later build.
func (s *State) CheckRules(header wire.PrepareHeader) error {
	versions := wire.RulesVersionRange{Max: wire.LatestRulesVersion.SetApplicationPart(s.RulesVersion)}
	return versions.CheckExecutable(header.Op, header.RulesVersion)
}

// CheckSuccessor returns an error unless next is the child of head.
func CheckSuccessor(head, next wire.PrepareHeader) error {
	if next.Op != head.Op+1 || next.Parent != head.Checksum {
		return fmt.Errorf("op %d with parent %s does not follow op %d with checksum %s", next.Op, next.Parent, head.Op,
			head.Checksum)
	}
	return nil
}

// Close releases the memory of the state.
func (s *State) Close() { s.Store.Close() }
