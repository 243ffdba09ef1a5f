package replay

import "github.com/palomar-seats/packlog"

// CountRecords calls applyRestore, which calls ApplyRestore, and returns the number of records that the state machine
// has added in it. It returns 0 unless consumers resume through a restore of this application.
func (s *State) CountRecords(applyRestore func()) (recordCount int) {
	recorder, isRecorder := s.Machine.(packlog.ChangeRecorder)
	_, isRestorer := s.Machine.(packlog.Restorer)
	if !isRecorder || !isRestorer || !s.Executor.UsesCatalogLineage() {
		applyRestore()
		return 0
	}
	s.Executor.SetChangeRecording(true)
	defer s.Executor.SetChangeRecording(false)
	recorder.SwapChanges(nil)
	applyRestore()
	return len(recorder.SwapChanges(nil)) / packlog.EventSize
}
