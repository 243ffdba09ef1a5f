package wire

// resultsReportSize is below viewStartSize, so the length of a Body shows whether it has a report.
const resultsReportSize = 16

// ResultsReport follows the view starts in the Body of a PeerHeartbeat from a replica that has a digest of its
// results. Release 0.3 ignores it.
type ResultsReport struct {
	// Op is executed and committed, and Digest covers all results up to it.
	Op, Digest uint64
}

// SpeculationReport describes the last prepare that a replica has executed. It may be uncommitted.
type SpeculationReport struct {
	// Op is 0 without such a prepare. Digest covers all results up to it.
	Op, Digest uint64
	// Checksum identifies the prepare and its ancestors, because a view change may give Op to another one.
	Checksum Checksum
}

// AppendResultsReport appends report to the result of AppendViewStarts.
func AppendResultsReport(body []byte, report ResultsReport) []byte {
	return appendUint64s(body, report.Op, report.Digest)
}

// ParseResultsReport decodes the end of body.
func ParseResultsReport(body []byte) (report ResultsReport, exists bool) {
	if len(body)%viewStartSize != resultsReportSize {
		return report, false
	}
	input := cursor(body[len(body)-resultsReportSize:])
	return ResultsReport{Op: input.readUint64(), Digest: input.readUint64()}, true
}
