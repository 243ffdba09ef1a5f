package clients

import (
	_ "embed"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

var (
	//go:embed testdata/conformance.json
	conformanceSuite []byte
	//go:embed testdata/venue.csv
	conformanceManifest string
)

type conformanceStep struct {
	Call, Save          string
	Arguments, Expected object
	IsPolled            bool `json:"poll"`
}

// substituteVariables replaces each string $NAME. A name that variables lacks gets a new ID.
func substituteVariables(value any, variables object) any {
	switch value := value.(type) {
	case object:
		fields := object{}
		for name, field := range value {
			fields[name] = substituteVariables(field, variables)
		}
		return fields
	case []any:
		elements := []any{}
		for _, element := range value {
			elements = append(elements, substituteVariables(element, variables))
		}
		return elements
	case string:
		if name, isVariable := strings.CutPrefix(value, "$"); isVariable {
			if variables[name] == nil {
				variables[name] = reservation.NewID().String()
			}
			return variables[name]
		}
	}
	return value
}

// minRepetitionDelay is the time after which an HTTP client with its default settings may repeat an attempt: it
// announces 450 ms, and the node answers after seven eighths of that.
const minRepetitionDelay = 390 * time.Millisecond

// isAnswerOfRepetition reports whether value has an unknown outcome, or a status that only a repeated write gets.
func isAnswerOfRepetition(value any) bool {
	switch value := value.(type) {
	case object:
		return value["error"] == "unknown" || value["status"] == "repeated" || value["status"] == "already_applied" ||
			slices.ContainsFunc(slices.Collect(maps.Values(value)), isAnswerOfRepetition)
	case []any:
		return slices.ContainsFunc(value, isAnswerOfRepetition)
	}
	return false
}

// runCase stops at the first unexpected answer. mayBeRepeated says that it is the answer of a repeated write, and has
// taken at least minRepetitionDelay.
func runCase(
	t *testing.T, current implementation, d *driver, steps []conformanceStep, show uint32,
) (mayBeRepeated bool, _ error) {
	variables := object{"show": show}
	for _, step := range steps {
		arguments := substituteVariables(step.Arguments, variables).(object)
		expected := substituteVariables(step.Expected, variables).(object)
		if step.IsPolled {
			waitUntil(t, func() error {
				_, err := d.checkAnswer(t.Context(), step.Call, arguments, expected)
				return err
			})
			continue
		}
		startTime := time.Now()
		answer, err := d.checkAnswer(t.Context(), step.Call, arguments, expected)
		if err != nil {
			return current.isHTTP && time.Since(startTime) >= minRepetitionDelay && isAnswerOfRepetition(answer), err
		}
		if result, _ := answer["result"].(object); step.Save != "" {
			variables[step.Save] = result[step.Save]
		}
	}
	return false, nil
}

// The clients have their default settings. A write that they repeat rightly gets another answer, such as repeated, so
// its case must then pass with a client that repeats nothing.
func TestConformance(t *testing.T) {
	t.Parallel()
	var cases map[string][]conformanceStep
	require.NoError(t, json.Unmarshal(conformanceSuite, &cases))
	runForEachClient(t, false, func(t *testing.T, current implementation) {
		cluster := startCluster(t, 2)
		target := cluster.getEndpoints("admin", cluster.Config.Gateways...)
		d := startDriver(t, current, target)
		target.silenceTimeout = maxSilenceTimeout
		for index, name := range slices.Sorted(maps.Keys(cases)) {
			show := uint32(index + 1)
			cluster.importShow(show, conformanceManifest)
			t.Run(name, func(t *testing.T) {
				mayBeRepeated, err := runCase(t, current, d, cases[name], show)
				if mayBeRepeated {
					t.Logf("the write has exceeded the silence timeout: %v", err)
					show += uint32(len(cases))
					cluster.importShow(show, conformanceManifest)
					_, err = runCase(t, current, startDriver(t, current, target), cases[name], show)
				}
				require.NoError(t, err)
			})
		}
	})
}

func TestClientsHaveTheStatusesAndOperationsOfPackageReservation(t *testing.T) {
	t.Parallel()
	statuses, operations := object{}, object{}
	for number := range 256 {
		if name := reservation.Status(number).String(); name != strconv.Itoa(number) {
			statuses[name] = true
		}
		if operation := reservation.Operation(number); jsonapi.IsSupported(operation) {
			operations[operation.String()] = true
		}
	}
	runForEachClient(t, false, func(t *testing.T, current implementation) {
		if current.language == "go" {
			t.Skip("the Go client uses package reservation itself")
		}
		cluster := startCluster(t, 1)
		d := startDriver(t, current, cluster.getEndpoints("sales", cluster.Config.Gateways...))
		expected := object{"statuses": statuses, "operations": operations}
		d.expectAnswer(t, "list_names", object{}, object{"result": expected})
	})
}
