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
// See journal/121-compiled-commands.md.

// commandKind says what follows a commandHeader. Each kind continues with an eventPrefix.
type commandKind uint8

const (
	commandEvents commandKind = iota // Any events.
	// A run is a sequence of valid, unlinked, one-seat holds, releases or lookups that differ only in their consecutive
	// seats and their user data: one order, sent seat by seat. See runCommand.
	commandRun
	commandSearch   // One valid, unlinked hold in a show.
	commandCount    // One valid, unlinked lookup of the availability of a class.
	commandDigested // One unlinked event that has an identity, and then its operationDigests.
)

// commandHeader starts every command. Sizes are multiples of 8.
type commandHeader struct {
	// size includes the header and what follows it.
	size       uint32
	eventCount uint16
	kind       commandKind
}

// eventPrefix has the layout of the first fields of reservation.Event.
type eventPrefix struct {
	operation                                  reservation.Operation
	flags                                      reservation.Flags
	quantity                                   uint16
	seat, show, section, timeoutSeconds, value uint32
	reservationID, customerID                  reservation.ID
}

// runCommand holds the fields of the run's first event, with its length as the quantity. The user data of each hold
// follows it.
type runCommand struct {
	commandHeader
	eventPrefix
}

type userData = [32]byte

const (
	commandHeaderSize    = int(unsafe.Sizeof(commandHeader{}))
	runCommandSize       = int(unsafe.Sizeof(runCommand{}))
	userDataSize         = len(userData{})
	eventPrefixSize      = int(unsafe.Offsetof(reservation.Event{}.UserData))
	operationDigestsSize = int(unsafe.Sizeof(operationDigests{}))
)

func viewCommandHeader(command []byte) *commandHeader {
	return (*commandHeader)(unsafe.Pointer((*[commandHeaderSize]byte)(command)))
}

func viewRunCommand(command []byte) *runCommand {
	return (*runCommand)(unsafe.Pointer((*[runCommandSize]byte)(command)))
}

func viewEvent(data []byte) *reservation.Event {
	return (*reservation.Event)(unsafe.Pointer((*[reservation.EventSize]byte)(data)))
}

// viewCommandEvents takes any command but a run.
func viewCommandEvents(command []byte) []reservation.Event {
	return unsafe.Slice(viewEvent(command[commandHeaderSize:]), viewCommandHeader(command).eventCount)
}

func viewEventPrefix(data []byte) *eventPrefix {
	return (*eventPrefix)(unsafe.Pointer((*[eventPrefixSize]byte)(data)))
}

func viewOperationDigests(data []byte) *operationDigests {
	return (*operationDigests)(unsafe.Pointer((*[operationDigestsSize]byte)(data)))
}

// CompileBatch appends the commands for the events of one request, fewer than 2^16, to commands. It reads
// no state, so it may run concurrently with any method.
func (*Machine) CompileBatch(commands, eventBytes []byte) []byte {
	for events := eventview.ViewEvents(eventBytes); len(events) > 0; {
		count := 1
		switch kind := selectCommandKind(&events[0]); kind {
		case commandRun:
			count = countRun(eventview.ViewEventBytes(events[:min(len(events), reservation.MaxQuantity)]))
			commands = appendRun(commands, events[:count])
		case commandEvents:
			for count < len(events) && (events[count-1].Flags&reservation.FlagLinked != 0 ||
				selectCommandKind(&events[count]) == commandEvents) {
				count++
			}
			commands = appendEvents(commands, kind, events[:count], 0)
		case commandDigested:
			commands = appendDigestedEvent(commands, events[:1])
		default:
			commands = appendEvents(commands, kind, events[:1], 0)
		}
		events = events[count:]
	}
	return commands
}

// selectCommandKind takes an event that no linked one precedes.
func selectCommandKind(event *reservation.Event) commandKind {
	const (
		runOperations = 1<<reservation.OperationHold | 1<<reservation.OperationRelease | 1<<reservation.OperationLookup
		classFlags    = reservation.FlagClass | reservation.FlagAccessible
	)
	switch operation := event.Operation; {
	case uint64(runOperations)>>operation&1 != 0 && event.Flags == 0 && event.Quantity == 1 &&
		!hasExtendedFields(event):
		return commandRun
	case operation == reservation.OperationHoldInShow && event.Flags&^classFlags == 0 && isValidSearch(event):
		return commandSearch
	case operation == reservation.OperationLookupAvailability && event.Flags&^classFlags == 0 && selectsClass(event) &&
		!hasExtendedFields(event):
		return commandCount
	case event.Flags&reservation.FlagLinked == 0 &&
		(hasOperationID(event) || operation == reservation.OperationConfirmReservation):
		return commandDigested
	}
	return commandEvents
}

func isValidSearch(event *reservation.Event) bool {
	_, status := parseSectionSelection(event)
	return status == reservation.StatusOK && isValidQuantity(event.Quantity) && !event.ReservationID.IsZero() &&
		usesExtendedSearchFields(event)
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

func appendDigestedEvent(commands []byte, events []reservation.Event) []byte {
	commands = appendEvents(commands, commandDigested, events, operationDigestsSize)
	event := normalizeOrderEvent(&events[0])
	digests := viewOperationDigests(commands[len(commands)-operationDigestsSize:])
	if *digests = computeOperationDigests(&event); !isHoldUpdate(event.Operation) {
		digests.completeHashes(&event)
	}
	return commands
}

// appendEvents leaves trailerSize bytes after the events.
func appendEvents(commands []byte, kind commandKind, events []reservation.Event, trailerSize int) []byte {
	commands, command := extendCommands(commands, commandHeaderSize+len(events)*reservation.EventSize+trailerSize)
	*viewCommandHeader(command) = commandHeader{uint32(len(command)), uint16(len(events)), kind}
	copy(command[commandHeaderSize:], eventview.ViewEventBytes(events))
	return commands
}

func appendRun(commands []byte, events []reservation.Event) []byte {
	first := &events[0]
	holds := events[:len(events)*int(toBit(first.Operation == reservation.OperationHold))]
	commands, command := extendCommands(commands, runCommandSize+len(holds)*userDataSize)
	run := viewRunCommand(command)
	run.commandHeader = commandHeader{uint32(len(command)), uint16(len(events)), commandRun}
	run.eventPrefix = *(*eventPrefix)(unsafe.Pointer(first))
	run.quantity = uint16(len(events))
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
