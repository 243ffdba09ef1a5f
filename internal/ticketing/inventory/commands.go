package inventory

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// CompileBatch does the part of execution that needs no state, so that another thread can do it, and leaves
// the executing thread a quarter of the bytes to read. Commands never leave the process.
//
// A run is a sequence of valid, unlinked, one-seat holds, releases or lookups that differ only in their
// consecutive seats and their user data: one order, sent seat by seat. It becomes a runCommand. Other
// events are copied after a commandHeader. See journal/121-compiled-commands.md.

// commandHeader starts every command. Sizes are multiples of 8.
type commandHeader struct {
	// size includes the header and what follows it.
	size       uint32
	eventCount uint16
	// operation is that of a runCommand, or 0 if events follow.
	operation reservation.Operation
}

// runCommand holds the fields of the run's first event. The user data of each hold follows it.
type runCommand struct {
	commandHeader
	seat, show, section, timeoutSeconds, value uint32
	_                                          uint32
	reservationID, customerID                  reservation.ID
}

type userData = [32]byte

const (
	commandHeaderSize = int(unsafe.Sizeof(commandHeader{}))
	runCommandSize    = int(unsafe.Sizeof(runCommand{}))
	userDataSize      = len(userData{})
)

func viewCommandHeader(command []byte) *commandHeader {
	return (*commandHeader)(unsafe.Pointer((*[commandHeaderSize]byte)(command)))
}

func viewRunCommand(command []byte) *runCommand {
	return (*runCommand)(unsafe.Pointer((*[runCommandSize]byte)(command)))
}

// CompileBatch appends the commands for the events of one request, fewer than 2^16, to commands. It reads
// no state, so it may run concurrently with any method.
func (*Machine) CompileBatch(commands, eventBytes []byte) []byte {
	for events := eventview.ViewEvents(eventBytes); len(events) > 0; {
		count := 1
		if canStartRun(&events[0]) {
			count = countRun(eventview.ViewEventBytes(events[:min(len(events), reservation.MaxQuantity)]))
			commands = appendRun(commands, events[:count])
		} else {
			for count < len(events) &&
				(events[count-1].Flags&reservation.FlagLinked != 0 || !canStartRun(&events[count])) {
				count++
			}
			commands = appendEvents(commands, events[:count])
		}
		events = events[count:]
	}
	return commands
}

func canStartRun(event *reservation.Event) bool {
	const runOperations = 1<<reservation.OperationHold | 1<<reservation.OperationRelease |
		1<<reservation.OperationLookup
	return uint64(runOperations)>>event.Operation&1 != 0 && event.Flags == 0 && event.Quantity == 1 &&
		!hasExtendedFields(event)
}

// countRun returns the length of the run that the first event of eventBytes starts.
func countRun(eventBytes []byte) int {
	first, count := (*[reservation.EventSize]byte)(eventBytes), 1
	rest := eventBytes[reservation.EventSize:]
	for ; len(rest) >= reservation.EventSize; rest = rest[reservation.EventSize:] {
		next := (*[reservation.EventSize]byte)(rest)
		difference := getWord(first, 0) + uint64(count)<<32 ^ getWord(next, 0) // Seat is the upper half.
		difference |= (getWord(first, 1) ^ getWord(next, 1)) | (getWord(first, 2) ^ getWord(next, 2)) |
			(getWord(first, 3) ^ getWord(next, 3)) | (getWord(first, 4) ^ getWord(next, 4)) |
			(getWord(first, 5) ^ getWord(next, 5)) | (getWord(first, 6) ^ getWord(next, 6)) |
			getWord(next, 13) | getWord(next, 14) | getWord(next, 15)
		if difference != 0 {
			break
		}
		count++
	}
	return count
}

func getWord(event *[reservation.EventSize]byte, index int) uint64 {
	return binary.LittleEndian.Uint64(event[index*8:])
}

// extendCommands returns commands with size more bytes, and those bytes, which have any content.
func extendCommands(commands []byte, size int) (extended, command []byte) {
	extended = slices.Grow(commands, size)[:len(commands)+size]
	return extended, extended[len(commands):]
}

func appendEvents(commands []byte, events []reservation.Event) []byte {
	commands, command := extendCommands(commands, commandHeaderSize+len(events)*reservation.EventSize)
	*viewCommandHeader(command) = commandHeader{size: uint32(len(command)), eventCount: uint16(len(events))}
	copy(command[commandHeaderSize:], eventview.ViewEventBytes(events))
	return commands
}

func appendRun(commands []byte, events []reservation.Event) []byte {
	first := &events[0]
	holds := events[:len(events)*int(toBit(first.Operation == reservation.OperationHold))]
	commands, command := extendCommands(commands, runCommandSize+len(holds)*userDataSize)
	run := viewRunCommand(command)
	run.size, run.eventCount, run.operation = uint32(len(command)), uint16(len(events)), first.Operation
	run.seat, run.show, run.section, run.timeoutSeconds, run.value = first.Seat, first.Show, first.Section,
		first.TimeoutSeconds, first.Value
	run.reservationID, run.customerID = first.ReservationID, first.CustomerID
	for index := range holds {
		*(*userData)(command[runCommandSize+index*userDataSize:]) = holds[index].UserData
	}
	return commands
}

// decodeFirstEvent sets the fields that the run's operation reads, except UserData.
func (run *runCommand) decodeFirstEvent(event *reservation.Event) {
	event.Operation, event.Quantity = run.operation, 1
	event.Seat, event.Show, event.Section, event.TimeoutSeconds, event.Value = run.seat, run.show, run.section,
		run.timeoutSeconds, run.value
	event.ReservationID, event.CustomerID = run.reservationID, run.customerID
}
