package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// A wire.SpeculationReport only speeds resultAgreement up. The wire.ResultsReport of each heartbeat replaces one that
// is lost or dropped, and detects a mismatch.

// getSpeculation returns wire.ReplicaState.Speculation.
func (a *resultAgreement) getSpeculation() wire.SpeculationReport {
	if reports := a.uncommitted.GetItems(); len(reports) > 0 {
		return reports[len(reports)-1]
	}
	if latest := a.getLatest(); hasSpeculationReports(&latest.header) {
		return latest.getReport()
	}
	return wire.SpeculationReport{}
}

func (d *opDigest) getReport() wire.SpeculationReport {
	return wire.SpeculationReport{Op: d.header.Op, Digest: d.record.Digest, Checksum: d.header.Checksum}
}

// getExecutedOp returns the last op that has a digest. It may be uncommitted.
func (a *resultAgreement) getExecutedOp() uint64 {
	return max(a.getLatest().header.Op, a.getSpeculation().Op)
}

// addSpeculation keeps a report for the next call of advanceAgreement.
func (a *resultAgreement) addSpeculation(sender int, report wire.SpeculationReport) {
	peer := &a.peers[sender]
	early := peer.earlySpeculations.GetItems()
	if report.Op > peer.matchingOp && len(early) < maxEarlyReportCount &&
		(len(early) == 0 || early[len(early)-1].Op < report.Op) {
		peer.earlySpeculations.Push(report)
	}
}

// compareSpeculations advances the matchingOp of sender to each op at which both replicas have executed the same
// prepare with the same digest.
func (a *resultAgreement) compareSpeculations(sender int) {
	peer := &a.peers[sender]
	for early := &peer.earlySpeculations; early.GetLength() > 0 && early.GetItems()[0].Op <= a.getExecutedOp(); {
		if report := early.Pop(); report.Op > peer.matchingOp && report == a.findOwnReport(report.Op) {
			peer.matchingOp = report.Op
		}
	}
}

// findOwnReport returns zero if this replica has no digest after op.
func (a *resultAgreement) findOwnReport(op uint64) wire.SpeculationReport {
	if reports := a.uncommitted.GetItems(); len(reports) > 0 && op-reports[0].Op < uint64(len(reports)) {
		return reports[op-reports[0].Op]
	}
	if own := a.findDigest(op); own != nil {
		return own.getReport()
	}
	return wire.SpeculationReport{}
}
