package arraystore

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// Only their use tells two arrays with the same layout apart. So the layout of an array includes its name: the path of
// the field that holds it, such as ".accounts.balances". See journal/2072-array-names.md.

// nameTagKey is that of a struct tag whose value, up to a comma, replaces the name of its field.
const nameTagKey = "statestore"

// libraryTypePattern matches the types whose private fields are no part of a name.
var libraryTypePattern = regexp.MustCompile(`^(statestore|arraystore)\.(Array|Map)\[`)

// storeTypePattern also matches the other types that refer only to a store.
var storeTypePattern = regexp.MustCompile(`^(statestore|arraystore)\.(Array\[|Map\[|Store$|WriteGuard$)`)

// namedValue is a part of a state machine, and its path from there.
type namedValue struct {
	name string
	reflect.Value
}

// NameArrays gives each array of store the shortest path to it from machine, before Store.RecordLayouts.
// It fails if two arrays that it does not find could exchange their IDs unnoticed.
func NameArrays[Machine any](store *Store, machine Machine) error {
	unnamed := map[uintptr]*region{}
	for id, region := range store.regions {
		if !IsReservedID(id) {
			unnamed[reflect.ValueOf(region).Pointer()] = region
		}
	}
	isRegion := func(valueType reflect.Type) bool { return valueType == reflect.TypeFor[region]() }
	isRegionOrInterface := func(valueType reflect.Type) bool {
		return isRegion(valueType) || valueType.Kind() == reflect.Interface
	}
	nameReachableArrays(machine, unnamed, isRegion, true)
	// An interface can also lead to a logger that other goroutines use, so this search is only for a remaining pair.
	if checkDistinguishable(unnamed) != nil {
		nameReachableArrays(machine, unnamed, isRegionOrInterface, true)
	} else if CheckFields(machine) == nil { // Then only a derived field can lead to such a logger.
		nameReachableArrays(machine, unnamed, isRegionOrInterface, false)
	}
	return checkDistinguishable(unnamed)
}

// nameReachableArrays removes the arrays that it names from unnamed. It enters only values whose type is assignable to
// Machine, or can hold a type that isTarget accepts.
func nameReachableArrays[Machine any](
	machine Machine, unnamed map[uintptr]*region, isTarget func(reflect.Type) bool, entersDerivedFields bool,
) {
	isVisited := map[[3]any]bool{}
	for queue := []namedValue{{"", reflect.ValueOf(machine)}}; len(queue) > 0 && len(unnamed) > 0; queue = queue[1:] {
		value := queue[0]
		if value.Type() == reflect.TypeFor[region]() {
			if value.CanAddr() && unnamed[value.UnsafeAddr()] != nil {
				unnamed[value.UnsafeAddr()].name = value.name
				delete(unnamed, value.UnsafeAddr())
			}
			continue
		}
		kind, isMachine := value.Kind(), value.Type().AssignableTo(reflect.TypeFor[Machine]())
		if kind != reflect.Struct && kind != reflect.Interface && !isMachine &&
			!canHoldType(value.Type(), isTarget, map[reflect.Type]bool{}) {
			continue
		}
		if !value.markVisited(isVisited) {
			continue
		}
		for index, part := range value.appendParts(nil) {
			if entersDerivedFields || kind != reflect.Struct || !needsNoCheckpoint(value.Type().Field(index)) {
				queue = append(queue, part)
			}
		}
	}
}

// markVisited reports false if v is a pointer, a map or a slice that isVisited already has.
func (v namedValue) markVisited(isVisited map[[3]any]bool) (isNew bool) {
	kind := v.Kind()
	if kind != reflect.Pointer && kind != reflect.Map && kind != reflect.Slice || v.IsNil() {
		return true
	}
	key := [3]any{v.Type(), v.Pointer()}
	if kind == reflect.Slice {
		key[2] = v.Len() // A prefix has the same pointer.
	}
	isNew, isVisited[key] = !isVisited[key], true
	return isNew
}

// canHoldType follows no interface, and no Store.
func canHoldType(valueType reflect.Type, isTarget func(reflect.Type) bool, isVisited map[reflect.Type]bool) bool {
	if isVisited[valueType] || valueType.ConvertibleTo(reflect.TypeFor[Store]()) {
		return false
	}
	isVisited[valueType] = true
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return canHoldType(valueType.Elem(), isTarget, isVisited)
	case reflect.Struct:
		for field := range valueType.Fields() {
			if canHoldType(field.Type, isTarget, isVisited) {
				return true
			}
		}
	}
	return isTarget(valueType)
}

// appendParts appends the fields, the elements or the target of v, in a deterministic order.
func (v namedValue) appendParts(parts []namedValue) []namedValue {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			parts = append(parts, namedValue{v.name, v.Elem()})
		}
	case reflect.Slice, reflect.Array:
		for index := range v.Len() {
			parts = append(parts, namedValue{fmt.Sprintf("%s[%d]", v.name, index), v.Index(index)})
		}
	case reflect.Map:
		for key, element := range v.Seq2() {
			parts = append(parts, namedValue{fmt.Sprintf("%s[%#v]", v.name, key), element})
		}
		elements := parts[len(parts)-v.Len():]
		slices.SortFunc(elements, func(a, b namedValue) int { return strings.Compare(a.name, b.name) })
	case reflect.Struct:
		isLibraryType := libraryTypePattern.MatchString(v.Type().String())
		for index := range v.NumField() {
			part := namedValue{v.name, v.Field(index)}
			if !isLibraryType {
				field := v.Type().Field(index)
				tagName, _ := parseFieldTag(field)
				part.name += "." + cmp.Or(tagName, field.Name)
			}
			parts = append(parts, part)
		}
	}
	return parts
}

func checkDistinguishable(regions map[uintptr]*region) error {
	var unnamed []savedLayout
	for _, region := range regions {
		unnamed = append(unnamed, region.buildLayout())
	}
	slices.SortFunc(unnamed, func(a, b savedLayout) int { return cmp.Compare(a.ID, b.ID) })
	for index, layout := range unnamed {
		if otherIndex := slices.IndexFunc(unnamed[:index], layout.hasFieldsOf); otherIndex >= 0 {
			return fmt.Errorf("arrays %d and %d have the same length and fields, and no field of the state machine "+
				"holds them; add one for each, so that a checkpoint can record which is which",
				unnamed[otherIndex].ID, layout.ID)
		}
	}
	return nil
}

// SetLegacyNames supplies, by ID, the names that a checkpoint before version 0.5 lacks, without their leading ".".
func (s *Store) SetLegacyNames(names map[uint32]string) { s.legacyNames = names }

// addLegacyNames completes layouts if none has a name. It fails if one remains without a name, and a second array of
// this build has its fields.
func (s *Store) addLegacyNames(layouts []savedLayout) error {
	if slices.ContainsFunc(layouts, func(saved savedLayout) bool { return saved.Name != "" }) {
		return nil
	}
	for index, saved := range layouts {
		name, isDeclared := s.legacyNames[saved.ID]
		if name != "" {
			layouts[index].Name = "." + name
		}
		for _, id := range slices.Sorted(maps.Keys(s.regions)) {
			if !isDeclared && s.regions[saved.ID] != nil && id != saved.ID && !IsReservedID(id) &&
				s.regions[id].buildLayout().hasFieldsOf(saved) {
				return fmt.Errorf("the checkpoint has no array names and does not say which field held %s, "+
					"which equals array %d; look that up in the build that wrote it, and add it to "+
					"Application.LegacyArrayNames", s.DescribeArray(saved.ID), id)
			}
		}
	}
	return nil
}

// findArrayWithName returns another array that has the name and the sizes of saved. One with other sizes or field types
// is the successor in a migration.
func (s *Store) findArrayWithName(saved savedLayout) (id uint32, exists bool) {
	for id, region := range s.regions {
		if saved.Name != "" && region.name == saved.Name && id != saved.ID && region.findDifference(saved) == "" {
			return id, true
		}
	}
	return 0, false
}

// measureCommonName returns the length of the shorter name if it ends the other one, as when a struct now wraps the
// field or no longer does, and otherwise 0.
func (r *region) measureCommonName(saved savedLayout) int {
	if !strings.HasSuffix(r.name, saved.Name) && !strings.HasSuffix(saved.Name, r.name) {
		return 0
	}
	return min(len(r.name), len(saved.Name))
}

// findPossibleSuccessor returns another array that may be saved under a new name, if saved.ID has a new name too.
func (s *Store) findPossibleSuccessor(saved savedLayout, layouts []savedLayout) (id uint32, exists bool) {
	renamed := s.regions[saved.ID]
	if renamed == nil || saved.Name == "" || renamed.name == saved.Name {
		return 0, false
	}
	for _, id := range slices.Sorted(maps.Keys(s.regions)) {
		other := s.regions[id]
		commonSize := other.measureCommonName(saved)
		if commonSize < renamed.measureCommonName(saved) {
			continue
		}
		isUnchanged := slices.ContainsFunc(layouts, func(layout savedLayout) bool {
			return layout.ID == id &&
				(layout.Name == other.name || other.measureCommonName(layout) >= max(commonSize, 1))
		})
		if id != saved.ID && !IsReservedID(id) && !isUnchanged && other.name != saved.Name &&
			other.findDifference(saved) == "" &&
			(other.buildLayout().hasFieldsOf(saved) || !renamed.buildLayout().hasFieldsOf(saved)) {
			return id, true
		}
	}
	return 0, false
}
