package clients

import (
	_ "embed"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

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
	ExpectedBinary      object `json:"expected_binary"`
	IsPolled            bool   `json:"poll"`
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

func runStep(t *testing.T, d *driver, step conformanceStep, variables object) {
	arguments := substituteVariables(step.Arguments, variables).(object)
	expected := substituteVariables(step.Expected, variables).(object)
	if step.IsPolled {
		waitUntil(t, func() error {
			_, err := d.checkAnswer(t.Context(), step.Call, arguments, expected)
			return err
		})
	} else if result := d.expectAnswer(t, step.Call, arguments, expected); step.Save != "" {
		variables[step.Save] = result[step.Save]
	}
}

func TestConformance(t *testing.T) {
	t.Parallel()
	var cases map[string][]conformanceStep
	require.NoError(t, json.Unmarshal(conformanceSuite, &cases))
	runForEachClient(t, false, func(t *testing.T, current implementation) {
		cluster := startCluster(t, 2)
		target := cluster.getEndpoints("admin", cluster.Config.Gateways...)
		d := startDriver(t, current, target)
		for index, name := range slices.Sorted(maps.Keys(cases)) {
			show := uint32(index + 1)
			cluster.importShow(show, conformanceManifest)
			t.Run(name, func(t *testing.T) {
				variables := object{"show": show}
				for _, step := range cases[name] {
					if step.ExpectedBinary != nil && !current.isHTTP {
						step.Expected = step.ExpectedBinary
					}
					runStep(t, d, step, variables)
				}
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
