package replica

// An unverified replica logs what it waits for after historyLogDelayTicks, and then every historyLogIntervalTicks.
const (
	historyLogDelayTicks    = 200
	historyLogIntervalTicks = 6000
)

// Bootstrap begins the history of a new cluster. It does nothing if this replica has a history.
func (r *Replica) Bootstrap() error { return r.protocol.Bootstrap() }

func (r *Replica) logHistoryWait() {
	if r.tick%historyLogIntervalTicks != historyLogDelayTicks {
		return
	}
	if reason := r.protocol.DescribeHistoryWait(); reason != "" {
		r.Logger.Warn("this replica cannot join a history", "reason", reason)
	}
}
