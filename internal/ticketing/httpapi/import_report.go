package httpapi

import (
	"bytes"
	"crypto/sha256"

	"github.com/palomar-seats/packlog/reservation"
)

// reportLayout describes a report in a label: a tag, the little-endian counts, and a byte for each flag.
type reportLayout struct {
	tag    []byte // Identifies the import and the layout.
	counts []reportCount
	flags  []*bool
}

type reportCount struct {
	value *int
	size  int // In bytes.
}

// maxManifestSeatCount must fit a count of 3 bytes.
const _ uint = 1<<24 - 1 - maxManifestSeatCount

func hasBlockConflict(report *reservation.ImportReport) bool {
	return report.TakenBlockedSeatCount+report.BlockConflictCount > 0
}

// getReportLayout returns one of two layouts. Its tag also says whether the report has a value conflict.
func (k *importKey) getReportLayout(report *reservation.ImportReport, hasConflict bool) reportLayout {
	hash := sha256.Sum256([]byte(string(k.digest[:]) + k.principal.Name + "\x00" + k.key))
	if report.ValueConflictCount > 0 {
		hash = sha256.Sum256(hash[:])
	}
	layout, size := reportLayout{tag: hash[:14], flags: []*bool{&report.IsShowCreated, &report.IsSalePaused}}, 4
	if hasConflict {
		layout.tag, size = hash[14:25], 3
		layout.counts = []reportCount{
			{&report.TakenBlockedSeatCount, size}, {&report.BlockConflictCount, size},
			{&report.FirstBlockConflictLine, 4},
		}
	}
	layout.counts = append(layout.counts, []reportCount{
		{&report.CreatedSectionCount, size}, {&report.ResizedPoolCount, size}, {&report.CreatedSeatCount, size},
		{&report.ExistingSeatCount, size}, {&report.UnlistedSeatCount, 4}, {&report.UnblockedSeatCount, size},
		{&report.KeptBlockedSeatCount, size}, {&report.SeparatedNeighborCount, size},
	}...)
	return layout
}

func (k *importKey) encodeReport(report *reservation.ImportReport) (label reservation.Label) {
	layout := k.getReportLayout(report, hasBlockConflict(report))
	remaining := label[copy(label[:], layout.tag):]
	for _, count := range layout.counts {
		for index := range count.size {
			remaining[index] = byte(*count.value >> (8 * index))
		}
		remaining = remaining[count.size:]
	}
	for index, flag := range layout.flags {
		if *flag {
			remaining[index] = 1
		}
	}
	return label
}

// decodeReport returns nil if the results lack the report, as they do before rules version 3.
// ValueConflictCount is at most 1.
func (k *importKey) decodeReport(results []reservation.Result) *reservation.ImportReport {
	label, report := reservation.JoinLabel(results), &reservation.ImportReport{}
	for variant := range 4 {
		report.ValueConflictCount = variant / 2
		layout := k.getReportLayout(report, variant%2 == 1)
		remaining, hasTag := bytes.CutPrefix(label[:], layout.tag)
		if !hasTag {
			continue
		}
		for _, count := range layout.counts {
			for index := range count.size {
				*count.value |= int(remaining[index]) << (8 * index)
			}
			remaining = remaining[count.size:]
		}
		for index, flag := range layout.flags {
			*flag = remaining[index] == 1
		}
		return report
	}
	return nil
}
