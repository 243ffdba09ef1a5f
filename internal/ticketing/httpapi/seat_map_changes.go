package httpapi

import (
	"bytes"
	"encoding/base64"
	"strconv"

	"github.com/palomar-seats/packlog/reservation"
)

// encodedSeatMap has the parts of a reservation.SeatMap as encoding/json writes it. A node copies them into its
// changes, because decoding and encoding took a ninth of its CPU time (journal/3061-gateway-cpu-in-a-tour.md).
type encodedSeatMap struct {
	// head and allocations precede the sections. The field "since" belongs between them.
	head, allocations []byte
	sections          []encodedSection
}

type encodedSection struct {
	id, capacity uint32
	// text is the whole object. Its first countsSize bytes precede the name of the field "states".
	text, states []byte
	countsSize   int
}

// splitSeatMap searches for field names, which no string can contain because it has its quotes escaped.
func splitSeatMap(plain []byte) *encodedSeatMap {
	const sectionStart, statesStart = `{"section_id":`, `"states":"`
	head, rest, _ := bytes.Cut(bytes.TrimSuffix(plain, []byte("]}")), []byte(`,"sections":`))
	seatMap := &encodedSeatMap{head: head, sections: make([]encodedSection, bytes.Count(rest, []byte(sectionStart)))}
	if index := bytes.Index(head, []byte(`,"allocations":`)); index >= 0 {
		seatMap.head, seatMap.allocations = head[:index], head[index:]
	}
	statesSize := 0
	for index := range seatMap.sections {
		section := &seatMap.sections[index]
		section.text, _, _ = bytes.Cut(rest[1:], []byte(","+sectionStart))
		rest = rest[1+len(section.text):]
		section.id, section.capacity = findNumber(section.text, sectionStart), findNumber(section.text, `,"capacity":`)
		if counts, states, isSeated := bytes.Cut(section.text, []byte(","+statesStart)); isSeated {
			section.states, section.countsSize = bytes.TrimSuffix(states, []byte(`"}`)), len(counts)+1
			statesSize += base64.StdEncoding.DecodedLen(len(section.states))
		}
	}
	allStates := make([]byte, 0, statesSize)
	for index := range seatMap.sections {
		section, start := &seatMap.sections[index], len(allStates)
		allStates, _ = base64.StdEncoding.AppendDecode(allStates, section.states) // A replica has encoded it.
		section.states = allStates[start:]
	}
	return seatMap
}

// findNumber returns the number that follows prefix in text.
func findNumber(text []byte, prefix string) (number uint32) {
	_, digits, _ := bytes.Cut(text, []byte(prefix))
	for ; len(digits) > 0 && digits[0] >= '0' && digits[0] <= '9'; digits = digits[1:] {
		number = 10*number + uint32(digits[0]-'0')
	}
	return number
}

// appendChanges appends the encoded result of reservation.SeatMap.ComputeChanges. It stops once output exceeds maxSize.
func (m *encodedSeatMap) appendChanges(output []byte, earlier *encodedSeatMap, since string, maxSize int) []byte {
	output = append(append(append(append(output, m.head...), `,"since":"`...), since...), '"')
	output = append(append(output, m.allocations...), `,"sections":[`...)
	earlierSections, runs := earlier.sections, make([]reservation.SeatRun, 0, 16)
	for index := 0; index < len(m.sections) && len(output) <= maxSize; index++ {
		section := &m.sections[index]
		for len(earlierSections) > 0 && earlierSections[0].id < section.id {
			earlierSections = earlierSections[1:]
		}
		runs = runs[:0]
		switch {
		case len(earlierSections) == 0 || earlierSections[0].id != section.id:
		case bytes.Equal(earlierSections[0].text, section.text):
			continue
		case earlierSections[0].capacity == section.capacity:
			runs = reservation.AppendChangedRuns(runs, section.states, earlierSections[0].states)
		}
		output = append(section.appendJSON(output, runs), ',')
	}
	return append(bytes.TrimSuffix(output, []byte(",")), "]}"...)
}

// appendJSON replaces the states with runs, unless that is empty.
func (s *encodedSection) appendJSON(output []byte, runs []reservation.SeatRun) []byte {
	if len(runs) == 0 {
		return append(output, s.text...)
	}
	output = append(append(output, s.text[:s.countsSize]...), `"changes":[`...)
	for _, run := range runs {
		output = strconv.AppendUint(append(output, `{"seat_index":`...), uint64(run.SeatIndex), 10)
		output = strconv.AppendUint(append(output, `,"seat_count":`...), uint64(run.SeatCount), 10)
		output = append(append(append(output, `,"state":"`...), run.State.String()...), `"},`...)
	}
	return append(output[:len(output)-1], "]}"...)
}
