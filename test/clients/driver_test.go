package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

type object = map[string]any

var errDriverExited = errors.New("the driver has exited")

// driver runs commands on one client. It is safe for concurrent use.
type driver struct {
	// runCommand returns the answer as JSON.
	runCommand func(ctx context.Context, call string, arguments object) ([]byte, error)
	// process is nil for Go.
	process *os.Process
}

func startDriver(t testing.TB, current implementation, target endpoints) *driver {
	if current.command == nil {
		return &driver{runCommand: newGoDriver(t, target).runCommand}
	}
	arguments := slices.Clone(current.command[1:])
	if !current.isHTTP {
		arguments = append(arguments, strings.Join(target.clientAddresses, ","))
	}
	arguments = append(arguments, strings.Join(target.httpAddresses, ","), target.credentialFile)
	command := exec.CommandContext(t.Context(), current.command[0], arguments...)
	command.Dir, command.Stderr = t.TempDir(), t.Output()
	if target.silenceTimeout != 0 {
		command.Env = append(command.Environ(), fmt.Sprint("SILENCE_TIMEOUT_MS=", target.silenceTimeout.Milliseconds()))
	}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, command.Start()))
	t.Cleanup(func() {
		if err := command.Wait(); t.Failed() { // The end of the context kills it.
			t.Logf("the driver has ended with %v: %v", command.ProcessState, err)
		}
	})

	var answerChannels sync.Map
	var lastID atomic.Int64
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		for decoder := json.NewDecoder(output); ; {
			var answer json.RawMessage
			var header struct{ ID int64 }
			if decoder.Decode(&answer) != nil || json.Unmarshal(answer, &header) != nil {
				return
			}
			channel, _ := answerChannels.LoadAndDelete(header.ID)
			channel.(chan []byte) <- answer
		}
	}()
	d := &driver{process: command.Process}
	d.runCommand = func(ctx context.Context, call string, arguments object) ([]byte, error) {
		id, answers := lastID.Add(1), make(chan []byte, 1)
		answerChannels.Store(id, answers)
		if err := json.NewEncoder(input).Encode(object{"id": id, "call": call, "arguments": arguments}); err != nil {
			return nil, errors.Join(errDriverExited, err)
		}
		select {
		case answer := <-answers:
			return answer, nil
		case <-exited:
			return nil, errDriverExited
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	d.expectAnswer(t, "list_names", object{}, object{}) // Waits for the start of the process.
	return d
}

func (d *driver) getAnswer(ctx context.Context, call string, arguments object, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	text, err := d.runCommand(ctx, call, arguments)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

func (d *driver) checkAnswer(ctx context.Context, call string, arguments, expected object) (answer object, err error) {
	if err := d.getAnswer(ctx, call, arguments, &answer); err != nil {
		return nil, err
	}
	if answer["error"] != expected["error"] || !containsValue(answer, expected) {
		return answer, fmt.Errorf("%s %v returned\n%v, expected\n%v", call, arguments, answer, expected)
	}
	return answer, nil
}

// expectAnswer returns the result of the answer, if that is an object.
func (d *driver) expectAnswer(t testing.TB, call string, arguments, expected object) object {
	t.Helper()
	answer, err := d.checkAnswer(t.Context(), call, arguments, expected)
	require.NoError(t, err)
	result, _ := answer["result"].(object)
	return result
}

func waitUntil(t *testing.T, checkCondition func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, admin.RetryUntilSuccess(ctx, checkCondition))
}

// containsValue compares JSON values. It ignores the hyphens of IDs, and the fields that only actual has.
func containsValue(actual, expected any) bool {
	switch expected := expected.(type) {
	case object:
		fields, isEqual := actual.(object)
		for name, value := range expected {
			isEqual = isEqual && containsValue(fields[name], value)
		}
		return isEqual
	case []any:
		elements, isArray := actual.([]any)
		return isArray && slices.EqualFunc(elements, expected, containsValue)
	case string:
		id, err := reservation.ParseID(fmt.Sprint(actual))
		return actual == expected || err == nil && id.String() == expected
	default:
		return actual == expected
	}
}
