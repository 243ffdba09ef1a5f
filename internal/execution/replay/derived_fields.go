package replay

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// CheckDerivedFields returns an error if a restart would change a derived field of s. It runs between two prepares.
func (s *State) CheckDerivedFields(application *packlog.Application, limits config.Limits) error {
	if application.Name == wire.DefaultApplication || !s.Executor.NeedsReplayCheck() ||
		!arraystore.HasDerivedFields(s.Machine) {
		return nil
	}
	reloaded, err := NewState(application, limits)
	if err != nil {
		return err
	}
	defer reloaded.Close()
	if err := reloaded.Store.CopyApplicationArrays(s.Store); err != nil {
		return err
	}
	reloaded.Machine.ReloadState()
	return arraystore.CompareDerivedFields(s.Machine, reloaded.Machine)
}
