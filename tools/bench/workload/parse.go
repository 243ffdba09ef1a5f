package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-viper/mapstructure/v2"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// The profiles with a defined meaning. A workload file may use other names too.
const (
	ProfileSingleMachine = "single_machine"
	ProfileMultiMachine  = "multi_machine"
	ProfileSoak          = "soak"
)

const (
	maxFileSize           = 16 << 20
	defaultReplicaCount   = 3
	defaultQueueTimeoutMs = 5000
)

// Load reads and parses the workload file at path.
func Load(path, profile string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open workload: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("workload %s is larger than %d bytes", path, maxFileSize)
	}
	workload, err := Parse(data, profile)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes a workload, resolves its numbers for profile and validates it.
// Every error names the field that caused it.
func Parse(data []byte, profile string) (*Workload, error) {
	document, err := parseDocument(data)
	if err != nil {
		return nil, err
	}
	inheritTraffic(document)
	workload := &Workload{
		ReplicaCount: defaultReplicaCount,
		Clients:      Clients{QueueTimeoutMs: defaultQueueTimeoutMs},
	}
	decodeErr := decodeDocument(document, profile, workload)
	if len(workload.Profiles) > 0 && !slices.Contains(workload.Profiles, profile) {
		return nil, fmt.Errorf("profile %q is not supported: profiles lists %q", profile, workload.Profiles)
	}
	if decodeErr != nil {
		return nil, decodeErr
	}
	workload.applyDefaults()
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

func parseDocument(data []byte) (map[string]any, error) {
	data = config.TrimByteOrderMark(data)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var document any
	if err := decoder.Decode(&document); err != nil {
		if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
			lineNumber := 1 + bytes.Count(data[:min(int(syntaxError.Offset), len(data))], []byte("\n"))
			return nil, fmt.Errorf("invalid JSON on line %d: %w", lineNumber, err)
		}
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("invalid JSON: data follows the top-level object")
	}
	object, ok := document.(map[string]any)
	if !ok {
		return nil, errors.New("the top-level JSON value must be an object")
	}
	return object, checkUniqueKeys(json.NewDecoder(bytes.NewReader(data)), "")
}

// checkUniqueKeys reads the valid JSON value at path, and rejects a repeated key, of which Decode keeps the last value.
func checkUniqueKeys(decoder *json.Decoder, path string) error {
	token, err := decoder.Token()
	if _, isContainer := token.(json.Delim); !isContainer {
		return err
	}
	seenPaths := map[string]bool{}
	for index := 0; decoder.More(); index++ {
		elementPath := fmt.Sprintf("%s[%d]", path, index)
		if token == json.Delim('{') {
			key, _ := decoder.Token()
			elementPath = strings.TrimPrefix(fmt.Sprint(path, ".", key), ".")
		}
		if seenPaths[elementPath] {
			return fmt.Errorf("%s appears twice, expected each key at most once", elementPath)
		}
		seenPaths[elementPath] = true
		if err := checkUniqueKeys(decoder, elementPath); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// inheritTraffic replaces each phase's traffic overrides with the complete traffic of that phase.
// A distribution is replaced whole; skew and checkout are overridden field by field.
func inheritTraffic(document map[string]any) {
	baseTraffic, _ := document["traffic"].(map[string]any)
	phases, _ := document["phases"].([]any)
	for _, element := range phases {
		phase, isObject := element.(map[string]any)
		overrides, hasOverrides := phase["traffic"].(map[string]any)
		if !isObject || (!hasOverrides && phase["traffic"] != nil) {
			continue // The decoder reports the wrong type.
		}
		traffic := mergeObjects(baseTraffic, overrides)
		for _, key := range []string{"skew", "checkout"} {
			if fields, ok := overrides[key].(map[string]any); ok {
				baseFields, _ := baseTraffic[key].(map[string]any)
				traffic[key] = mergeObjects(baseFields, fields)
			}
		}
		phase["traffic"] = traffic
	}
}

func mergeObjects(base, overrides map[string]any) map[string]any {
	merged := make(map[string]any, len(base)+len(overrides))
	maps.Copy(merged, base)
	maps.Copy(merged, overrides)
	return merged
}

func (workload *Workload) applyDefaults() {
	if inventory := &workload.Inventory; inventory.PriceLevelCount > 0 && inventory.PriceLevelsPerSection == 0 {
		inventory.PriceLevelsPerSection = 1
	}
	for index := range workload.Clients.Groups {
		if group := &workload.Clients.Groups[index]; group.Behavior == "" {
			group.Behavior = BehaviorNormal
		}
	}
	for index := range workload.Phases {
		if phase := &workload.Phases[index]; phase.Arrival == "" {
			phase.Arrival = ArrivalPoisson
		}
	}
}

// decodeDocument copies document into workload, and returns the first error with the path of its field.
func decodeDocument(document map[string]any, profile string, workload *Workload) error {
	var metadata mapstructure.Metadata
	decoder, err := mapstructure.NewDecoder(&mapstructure.DecoderConfig{
		Result: workload, Metadata: &metadata, TagName: "json",
		MatchName: func(key, fieldName string) bool { return key == fieldName },
		DecodeHook: func(_, targetKind reflect.Kind, source any) (any, error) {
			return convertValue(source, targetKind, profile)
		},
	})
	if err != nil {
		return err
	}
	err = decoder.Decode(document)
	if fieldError, ok := errors.AsType[*mapstructure.DecodeError](err); ok {
		return fmt.Errorf("%s %w", fieldError.Name(), fieldError.Unwrap())
	}
	if len(metadata.Unused) > 0 {
		return fmt.Errorf("unknown field %q; docs/reference/workloads.md lists the fields", slices.Min(metadata.Unused))
	}
	return err
}

// convertValue accepts an object keyed by profile wherever a number is expected.
func convertValue(source any, targetKind reflect.Kind, profile string) (any, error) {
	if _, isString := source.(string); targetKind == reflect.String && !isString {
		return nil, fmt.Errorf("must be a string, got %v", source)
	}
	if targetKind < reflect.Int || targetKind > reflect.Float64 {
		return source, nil
	}
	if byProfile, ok := source.(map[string]any); ok {
		source, ok = byProfile[profile]
		if !ok && profile == ProfileSoak {
			source, ok = byProfile[ProfileMultiMachine]
		}
		if !ok {
			profiles := slices.Sorted(maps.Keys(byProfile))
			return nil, fmt.Errorf("has no value for profile %q, only for %q", profile, profiles)
		}
	}
	number, ok := source.(json.Number)
	value, err := number.Float64()
	if !ok || err != nil {
		return nil, fmt.Errorf("must be a number or an object of numbers keyed by profile, got %v", source)
	}
	if exact, err := strconv.ParseUint(number.String(), 10, 64); err == nil && targetKind == reflect.Uint64 {
		return exact, nil
	}
	if targetKind != reflect.Float64 && (value != math.Trunc(value) || value < 0 || value > 1<<53) {
		return nil, fmt.Errorf("must be a non-negative integer, got %s", number)
	}
	return value, nil
}
