package httpapi

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/palomar-seats/packlog/reservation"
)

// An encoded report has a tag of its import, 4 bytes for each count and 1 for each flag.

const reportTagSize = 14

// listReportFields omits the fields that are zero after a success.
func listReportFields(report *reservation.ImportReport) (counts []*int, flags []*bool) {
	return []*int{
		&report.CreatedSectionCount, &report.ResizedPoolCount, &report.CreatedSeatCount, &report.ExistingSeatCount,
		&report.UnlistedSeatCount, &report.UnblockedSeatCount, &report.KeptBlockedSeatCount,
		&report.SeparatedNeighborCount,
	}, []*bool{&report.IsShowCreated, &report.IsSalePaused}
}

func (k *importKey) computeReportTag() []byte {
	hash := sha256.Sum256([]byte(string(k.digest[:]) + k.principal.Name + "\x00" + k.key))
	return hash[:reportTagSize]
}

func (k *importKey) encodeReport(report *reservation.ImportReport) (label reservation.Label) {
	encoded := append(label[:0], k.computeReportTag()...)
	counts, flags := listReportFields(report)
	for _, count := range counts {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(*count))
	}
	for index, flag := range flags {
		if *flag {
			label[len(encoded)+index] = 1
		}
	}
	return label
}

// decodeReport returns nil if the results lack the report, as they do before rules version 3.
func (k *importKey) decodeReport(results []reservation.Result) *reservation.ImportReport {
	label, report := reservation.JoinLabel(results), &reservation.ImportReport{}
	encoded, hasTag := bytes.CutPrefix(label[:], k.computeReportTag())
	if !hasTag {
		return nil
	}
	counts, flags := listReportFields(report)
	for _, count := range counts {
		*count, encoded = int(binary.LittleEndian.Uint32(encoded)), encoded[4:]
	}
	for index, flag := range flags {
		*flag = encoded[index] == 1
	}
	return report
}
