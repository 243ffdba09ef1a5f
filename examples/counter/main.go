// Command counter replicates an array of counters with packlog.
//
//	go run ./examples/counter dev        # a local cluster
//	go run ./examples/counter add 7 5    # in another terminal: add 5 to counter 7
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlognode"
	"github.com/palomar-seats/packlog/statestore"
)

// An event holds a counter's index and an amount. A result holds a status and the counter's new value.
const (
	indexOffset, amountOffset = 0, 8
	statusOffset, valueOffset = 0, 8

	statusOK, statusUnknownCounter = 1, 2

	counterArrayID, counterCount = 1, 1 << 20
)

var application = &packlog.Application{
	Name: "counter",
	NewStateMachine: func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
		return &machine{counters: statestore.NewArray[uint64](store, counterArrayID, counterCount)}, nil
	},
}

// machine implements packlog.StateMachine. It uses no time and has no derived fields.
type machine struct {
	counters *statestore.Array[uint64]
}

func (*machine) BeginPrepare(packlog.PrepareInfo)   {}
func (*machine) GetNextDeadline() (time.Time, bool) { return time.Time{}, false }
func (*machine) ReloadState()                       {}

func (m *machine) ApplyBatch(batch packlog.Batch, results []byte) {
	for eventIndex := range batch.GetEventCount() {
		event, result := batch.GetEvent(eventIndex), packlog.GetResult(results, eventIndex)
		index := binary.LittleEndian.Uint64(event[indexOffset:])
		if index >= counterCount { // An event can hold any bytes.
			result[statusOffset] = statusUnknownCounter
			continue
		}
		counter := m.counters.Mutate(int(index))
		*counter += binary.LittleEndian.Uint64(event[amountOffset:])
		result[statusOffset] = statusOK
		binary.LittleEndian.PutUint64(result[valueOffset:], *counter)
	}
}

func encodeEvent(index, amount uint64) (event logclient.Event) {
	binary.LittleEndian.PutUint64(event[indexOffset:], index)
	binary.LittleEndian.PutUint64(event[amountOffset:], amount)
	return event
}

func runAdd(command *cobra.Command, arguments []string) error {
	index, indexError := strconv.ParseUint(arguments[0], 10, 64)
	amount, amountError := strconv.ParseUint(arguments[1], 10, 64)
	access, accessError := packlognode.LoadAccess(application, "", "")
	if err := errors.Join(indexError, amountError, accessError); err != nil {
		return err
	}
	client, err := logclient.Connect(command.Context(), access.Client)
	if err != nil {
		return err
	}
	defer client.Close()
	// Submit retries across failovers, and the cluster applies the event once.
	results, err := client.Submit(command.Context(), encodeEvent(index, amount))
	if err != nil {
		return err
	}
	if results[0][statusOffset] != statusOK {
		return fmt.Errorf("INDEX is %d, expected less than %d", index, counterCount)
	}
	fmt.Println(binary.LittleEndian.Uint64(results[0][valueOffset:]))
	return nil
}

func main() {
	packlognode.Main(application, &cobra.Command{
		Use: "add INDEX AMOUNT", Short: "Add to a counter and print its value", Args: cobra.ExactArgs(2), RunE: runAdd,
	})
}
