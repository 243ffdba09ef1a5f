package wire

const resultsReportSize = 16

// ResultsReport is the Body of a PeerHeartbeat from a replica that has a digest of its results. Release 2c04144
// ignores it.
type ResultsReport struct {
	// Op is executed and committed, and Digest covers all results up to it.
	Op, Digest uint64
}

// Encode returns the input of ParseResultsReport.
func (r ResultsReport) Encode() []byte {
	return appendUint64s(make([]byte, 0, resultsReportSize), r.Op, r.Digest)
}

// ParseResultsReport decodes the start of body.
func ParseResultsReport(body []byte) (report ResultsReport, exists bool) {
	if len(body) < resultsReportSize {
		return report, false
	}
	input := cursor(body)
	return ResultsReport{Op: input.readUint64(), Digest: input.readUint64()}, true
}
