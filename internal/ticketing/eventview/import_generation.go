package eventview

import (
	"encoding/binary"
	"math"

	"github.com/palomar-seats/packlog/reservation"
)

// StatusImportSuperseded rejects an administration event whose import generation is stale. Administration events have
// no operation ID, so the status has no other meaning for them.
const StatusImportSuperseded = reservation.StatusOperationIDConflict

// ImportReportSection is no valid section ID. For the events of an import, its label is the report of the show's last
// keyed import, which a keyed lookup then copies to the record of an idempotency key.
const ImportReportSection = math.MaxUint32

// importTag precedes the generation in Event.CustomerID, which administration events otherwise ignore.
const importTag = "\xffimport-gen\xff"

// FirstImportGeneration is that of an import which creates its show, or begins before rules version 3.
const FirstImportGeneration = 1

// SetImportGeneration marks an administration event as a write of the import with this generation.
func SetImportGeneration(event *reservation.Event, generation uint32) {
	binary.LittleEndian.PutUint32(event.CustomerID[copy(event.CustomerID[:], importTag):], generation)
}

// GetImportGeneration returns the argument of SetImportGeneration, or 0 for an unmarked event.
func GetImportGeneration(event *reservation.Event) uint32 {
	if string(event.CustomerID[:len(importTag)]) != importTag {
		return 0
	}
	return binary.LittleEndian.Uint32(event.CustomerID[len(importTag):])
}
