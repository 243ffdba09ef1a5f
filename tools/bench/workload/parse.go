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
	decodeErr := profileDecoder{profile}.decodeValue("", document, reflect.ValueOf(workload).Elem())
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
// A distribution is replaced whole; skew is overridden field by field.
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
		if skewOverrides, ok := overrides["skew"].(map[string]any); ok {
			baseSkew, _ := baseTraffic["skew"].(map[string]any)
			traffic["skew"] = mergeObjects(baseSkew, skewOverrides)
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

// profileDecoder copies a generic JSON tree into a struct. Unlike encoding/json it accepts an
// object keyed by profile wherever a number is expected, and reports the full path of an error.
type profileDecoder struct {
	profile string
}

func (decoder profileDecoder) decodeValue(path string, source any, target reflect.Value) error {
	if source == nil {
		return nil // null is the same as an omitted field.
	}
	switch target.Kind() {
	case reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return decoder.decodeValue(path, source, target.Elem())
	case reflect.Struct:
		return decoder.decodeStruct(path, source, target)
	case reflect.Map:
		return decoder.decodeMap(path, source, target)
	case reflect.Slice:
		return decoder.decodeSlice(path, source, target)
	case reflect.String, reflect.Bool:
		value := reflect.ValueOf(source)
		if _, isNumber := source.(json.Number); isNumber || value.Kind() != target.Kind() {
			return fmt.Errorf("%s must be a %s, got %v", path, target.Kind(), source)
		}
		target.Set(value.Convert(target.Type()))
		return nil
	default:
		return decoder.decodeNumber(path, source, target)
	}
}

func (decoder profileDecoder) decodeStruct(path string, source any, target reflect.Value) error {
	object, ok := source.(map[string]any)
	if !ok {
		return fmt.Errorf("%s must be an object, got %v", path, source)
	}
	if path != "" {
		path += "."
	}
	fieldNames := make([]string, target.NumField())
	for index := range fieldNames {
		fieldNames[index], _, _ = strings.Cut(target.Type().Field(index).Tag.Get("json"), ",")
	}
	for index, name := range fieldNames {
		if err := decoder.decodeValue(path+name, object[name], target.Field(index)); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(object)) {
		if !slices.Contains(fieldNames, name) {
			return fmt.Errorf("unknown field %q; expected one of %s", path+name, strings.Join(fieldNames, ", "))
		}
	}
	return nil
}

func (decoder profileDecoder) decodeMap(path string, source any, target reflect.Value) error {
	object, ok := source.(map[string]any)
	if !ok {
		return fmt.Errorf("%s must be an object, got %v", path, source)
	}
	target.Set(reflect.MakeMap(target.Type()))
	for _, key := range slices.Sorted(maps.Keys(object)) {
		element := reflect.New(target.Type().Elem()).Elem()
		if err := decoder.decodeValue(path+"."+key, object[key], element); err != nil {
			return err
		}
		target.SetMapIndex(reflect.ValueOf(key), element)
	}
	return nil
}

func (decoder profileDecoder) decodeSlice(path string, source any, target reflect.Value) error {
	elements, ok := source.([]any)
	if !ok {
		return fmt.Errorf("%s must be a list, got %v", path, source)
	}
	target.Set(reflect.MakeSlice(target.Type(), len(elements), len(elements)))
	for index, element := range elements {
		if err := decoder.decodeValue(fmt.Sprintf("%s[%d]", path, index), element, target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

func (decoder profileDecoder) decodeNumber(path string, source any, target reflect.Value) error {
	if byProfile, ok := source.(map[string]any); ok {
		source, ok = byProfile[decoder.profile]
		if !ok && decoder.profile == ProfileSoak {
			source, ok = byProfile[ProfileMultiMachine]
		}
		if !ok {
			return fmt.Errorf("%s has no value for profile %q, only for %q",
				path, decoder.profile, slices.Sorted(maps.Keys(byProfile)))
		}
	}
	number, ok := source.(json.Number)
	value, err := number.Float64()
	if !ok || err != nil {
		return fmt.Errorf("%s must be a number or an object of numbers keyed by profile, got %v", path, source)
	}
	if target.CanFloat() {
		target.SetFloat(value)
		return nil
	}
	if exact, err := strconv.ParseUint(number.String(), 10, 64); err == nil && target.CanUint() {
		target.SetUint(exact)
		return nil
	}
	if value != math.Trunc(value) || value < 0 || value > 1<<53 {
		return fmt.Errorf("%s must be a non-negative integer, got %s", path, number)
	}
	target.Set(reflect.ValueOf(value).Convert(target.Type()))
	return nil
}
