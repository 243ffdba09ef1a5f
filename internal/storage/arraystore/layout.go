package arraystore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// LayoutArrayID is the reserved array that describes the state machine's arrays, as JSON that ends with a zero
// byte. Compatible builds may differ in it, so the state hash excludes it.
const LayoutArrayID = 118

// maxLayoutsSize is the length of that array in bytes, enough for about 4,000 fields.
const maxLayoutsSize = 256 << 10

// savedLayout is what a build must preserve to read an array from a checkpoint. It is part of the checkpoint format.
type savedLayout struct {
	ID          uint32       `json:"id"`
	Length      int          `json:"length"`
	ElementSize int          `json:"element_size"`
	Fields      []savedField `json:"fields"`
	// Name is "" if NameArrays has not found the array, and in a checkpoint of version 0.4.
	Name string `json:"name,omitempty"`
}

// savedField is a number, a boolean or an array in an element. Path is a selector such as ".Owner.ID".
type savedField struct {
	Path    string  `json:"path"`
	Offset  uintptr `json:"offset"`
	Type    string  `json:"type"`
	IsBlank bool    `json:"is_blank,omitempty"`
}

// RecordLayouts makes each snapshot include the layouts of the state machine's arrays, for CheckLayouts.
func (s *Store) RecordLayouts() error {
	var layouts []savedLayout
	for _, id := range slices.Sorted(maps.Keys(s.regions)) {
		if !IsReservedID(id) {
			layouts = append(layouts, s.regions[id].buildLayout())
		}
	}
	encoded, err := json.Marshal(layouts)
	if err != nil {
		return err
	}
	if len(encoded) >= maxLayoutsSize {
		return fmt.Errorf("the description of the fields of all arrays has %d bytes, expected less than %d",
			len(encoded), maxLayoutsSize)
	}
	s.encodedLayouts = append(encoded, 0)
	s.layoutArray = NewArray[byte](s, LayoutArrayID, maxLayoutsSize)
	return nil
}

func (s *Store) writeLayouts() {
	size := len(s.encodedLayouts)
	if s.layoutArray != nil && !bytes.Equal(s.layoutArray.GetRange(0, size), s.encodedLayouts) {
		copy(s.layoutArray.MutateRange(0, size), s.encodedLayouts)
	}
}

// CheckLayouts follows the LoadChunk calls. It returns an error if this build would misread a loaded array.
func (s *Store) CheckLayouts() error {
	if s.layoutArray == nil {
		return nil
	}
	layouts, err := s.readLayouts()
	if err != nil {
		return err
	}
	legacyErr := s.addLegacyNames(layouts)
	for _, saved := range layouts {
		region, exists := s.regions[saved.ID]
		if !exists {
			continue // LoadChunk has shown that the array is all zero, as after the revert of a build that added it.
		}
		// An all-zero array is compared too, because the log after the checkpoint may write to it.
		if difference := region.findDifference(saved); difference != "" {
			return newLayoutError(s.DescribeArray(saved.ID), difference)
		}
		if id, hasMoved := s.findMovedArray(saved, layouts); hasMoved {
			return newLayoutError(s.DescribeArray(saved.ID), "its fields are now those of "+s.DescribeArray(id))
		}
		if id, exists := s.findArrayWithName(saved); exists {
			return newLayoutError(s.DescribeArray(saved.ID),
				fmt.Sprintf("machine%s held it, and now holds array %d", saved.Name, id))
		}
	}
	for _, saved := range layouts {
		if id, exists := s.findPossibleSuccessor(saved, layouts); exists {
			return fmt.Errorf("machine%s held %s in the checkpoint, and may now be machine%s or machine%s; give the "+
				"renamed field the tag `%s:\"EARLIER_NAME\"`, or add the other one in a later build", saved.Name,
				s.DescribeArray(saved.ID),
				s.regions[saved.ID].name, s.regions[id].name, nameTagKey)
		}
	}
	return legacyErr
}

// readLayouts returns those of the loaded checkpoint. For one before version 0.4, which has none, it returns this
// build's layouts of the loaded arrays, without names.
func (s *Store) readLayouts() (layouts []savedLayout, err error) {
	if encoded, _, _ := bytes.Cut(s.layoutArray.elements, []byte{0}); len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &layouts); err != nil {
			return nil, fmt.Errorf("decode the array layouts of the checkpoint: %w", err)
		}
		return layouts, nil
	}
	for _, id := range slices.Sorted(maps.Keys(s.regions)) {
		if region := s.regions[id]; !IsReservedID(id) && slices.Contains(region.isUsed, true) {
			layout := region.buildLayout()
			layout.Name = ""
			layouts = append(layouts, layout)
		}
	}
	return layouts, nil
}

// findMovedArray returns an array that has gained the field names which the array saved.ID has lost.
func (s *Store) findMovedArray(saved savedLayout, layouts []savedLayout) (id uint32, hasMoved bool) {
	if s.regions[saved.ID].buildLayout().hasFieldsOf(saved) {
		return 0, false
	}
	for _, id := range slices.Sorted(maps.Keys(s.regions)) {
		hadFields := slices.ContainsFunc(layouts, func(other savedLayout) bool {
			return other.ID == id && other.hasFieldsOf(saved)
		})
		if !IsReservedID(id) && !hadFields && s.regions[id].buildLayout().hasFieldsOf(saved) {
			return id, true
		}
	}
	return 0, false
}

// hasFieldsOf reports whether l has the sizes of other, and each of its named fields.
func (l savedLayout) hasFieldsOf(other savedLayout) bool {
	isMissing := func(field savedField) bool { return !field.IsBlank && !slices.Contains(l.Fields, field) }
	return l.Length == other.Length && l.ElementSize == other.ElementSize &&
		!slices.ContainsFunc(other.Fields, isMissing)
}

func newLayoutError(array, difference string) error {
	return fmt.Errorf("%s does not match the checkpoint: %s; restore its ID, type and length, and use another ID "+
		"for a new layout", array, difference)
}

func (r *region) buildLayout() savedLayout {
	return savedLayout{r.id, r.length, r.elementSize, appendFields(nil, r.elementType, savedField{}), r.name}
}

// appendFields appends the fields of a value of valueType at the Path and Offset of value. An array of structs
// contributes itself and the fields of its first element.
func appendFields(fields []savedField, valueType reflect.Type, value savedField) []savedField {
	for valueType.Kind() == reflect.Array {
		value.Type += fmt.Sprintf("[%d]", valueType.Len())
		valueType = valueType.Elem()
	}
	if valueType.Kind() != reflect.Struct {
		value.Type += valueType.Kind().String()
		return append(fields, value)
	}
	if value.Type != "" {
		value.Type += fmt.Sprintf("struct of %d bytes", valueType.Size())
		fields = append(fields, value)
	}
	for field := range valueType.Fields() {
		fields = appendFields(fields, field.Type, savedField{
			Path:    value.Path + "." + field.Name,
			Offset:  value.Offset + field.Offset,
			IsBlank: value.IsBlank || field.Name == "_",
		})
	}
	return fields
}

// findDifference returns "" if r differs from saved only by renamed fields, by fields that replace blank ones, and
// by blank fields that replace all-zero ones.
func (r *region) findDifference(saved savedLayout) string {
	if r.length != saved.Length || r.elementSize != saved.ElementSize {
		return fmt.Sprintf("it has %d elements of %d bytes, but had %d elements of %d bytes",
			r.length, r.elementSize, saved.Length, saved.ElementSize)
	}
	fields := r.buildLayout().Fields
	areBlankFieldsZero := sync.OnceValue(r.areBlankFieldsZero)
	for _, previous := range saved.Fields {
		isPreserved := slices.ContainsFunc(fields, func(field savedField) bool {
			return field.Offset == previous.Offset && field.Type == previous.Type &&
				(!r.hasFixedOuterFields || field.getOuterName() == previous.getOuterName())
		})
		hasMoved := slices.ContainsFunc(fields, func(field savedField) bool {
			return field.Path == previous.Path && field.Offset != previous.Offset
		})
		if previous.IsBlank || isPreserved && !hasMoved {
			continue
		}
		if hasMoved || !previous.isBlankIn(r.elementType) || !areBlankFieldsZero() {
			return fmt.Sprintf("element%s is no longer the %s at byte %d", previous.Path, previous.Type,
				previous.Offset)
		}
	}
	return ""
}

// getOuterName returns the first name of f.Path.
func (f savedField) getOuterName() string {
	name, _, _ := strings.Cut(strings.TrimPrefix(f.Path, "."), ".")
	return name
}

// typeNumberPattern matches the array lengths and the size in a savedField.Type.
var typeNumberPattern = regexp.MustCompile(`\d+`)

// computeSize returns the size of f in bytes.
func (f savedField) computeSize() uintptr {
	size := 1
	for _, text := range typeNumberPattern.FindAllString(f.Type, -1) {
		factor, _ := strconv.Atoi(text) // appendFields has formatted an int.
		size *= factor
	}
	switch {
	case strings.HasSuffix(f.Type, "bytes") || strings.HasSuffix(f.Type, "bool"):
		return uintptr(size)
	case strings.HasSuffix(f.Type, "int") || strings.HasSuffix(f.Type, "uintptr"):
		return uintptr(size * strconv.IntSize / 8)
	default:
		return uintptr(size / 8) // The name of the type ends with its number of bits.
	}
}

// isBlankIn reports whether every byte of f belongs to a blank field of elementType.
func (f savedField) isBlankIn(elementType reflect.Type) bool {
	offsets := appendBlankOffsets(nil, elementType, 0)
	start, _ := slices.BinarySearch(offsets, f.Offset)
	end, _ := slices.BinarySearch(offsets, f.Offset+f.computeSize())
	return uintptr(end-start) == f.computeSize()
}

// appendBlankOffsets appends, in ascending order, the offset of each byte of the blank fields of a value at offset.
func appendBlankOffsets(offsets []uintptr, valueType reflect.Type, offset uintptr) []uintptr {
	if valueType.Kind() == reflect.Array {
		for index := range uintptr(valueType.Len()) {
			offsets = appendBlankOffsets(offsets, valueType.Elem(), offset+index*valueType.Elem().Size())
		}
	}
	if valueType.Kind() != reflect.Struct {
		return offsets
	}
	for field := range valueType.Fields() {
		if field.Name != "_" {
			offsets = appendBlankOffsets(offsets, field.Type, offset+field.Offset)
			continue
		}
		for index := range field.Type.Size() {
			offsets = append(offsets, offset+field.Offset+index)
		}
	}
	return offsets
}

func (r *region) areBlankFieldsZero() bool {
	offsets := appendBlankOffsets(nil, r.elementType, 0)
	for chunkIndex, isUsed := range r.isUsed {
		if !isUsed {
			continue
		}
		for element := range slices.Chunk(r.getChunk(chunkIndex), r.elementSize) {
			if slices.ContainsFunc(offsets, func(offset uintptr) bool { return element[offset] != 0 }) {
				return false
			}
		}
	}
	return true
}

// CheckFlatType returns an error unless every byte of a value of valueType belongs to a number or a boolean. The
// error calls that value path.
func CheckFlatType(valueType reflect.Type, path string) error {
	switch kind := valueType.Kind(); {
	case kind >= reflect.Bool && kind <= reflect.Float64:
		return nil
	case kind == reflect.Array:
		return CheckFlatType(valueType.Elem(), path+"[0]")
	case kind == reflect.Struct && valueType != reflect.TypeFor[time.Time]():
		return checkFlatStruct(valueType, path)
	default:
		return fmt.Errorf("%s has type %v, expected a number, a boolean, or an array or struct of them; "+
			"use [N]byte for a string, int64 for a time, and an index for a pointer", path, valueType)
	}
}

func checkFlatStruct(structType reflect.Type, path string) error {
	for field := range structType.Fields() {
		if err := CheckFlatType(field.Type, path+"."+field.Name); err != nil {
			return err
		}
		nextOffset := structType.Size()
		if nextIndex := field.Index[0] + 1; nextIndex < structType.NumField() {
			nextOffset = structType.Field(nextIndex).Offset
		}
		if paddingSize := nextOffset - field.Offset - field.Type.Size(); paddingSize > 0 {
			return fmt.Errorf("%s.%s is followed by implicit padding; add the field \"_ [%d]byte\" after it",
				path, field.Name, paddingSize)
		}
	}
	return nil
}
