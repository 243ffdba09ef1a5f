package arraystore

import (
	"fmt"
	"reflect"
	"strings"
	"unsafe"
)

// transientOption is the tag option of a field that is valid for one prepare.
const transientOption = "transient"

// findTaggedFields returns the settable fields with option that machine holds through structs and pointers.
func findTaggedFields(machine any, option string) (fields []namedValue) {
	isVisited := map[[3]any]bool{}
	for queue := []namedValue{{"machine", reflect.ValueOf(machine)}}; len(queue) > 0; queue = queue[1:] {
		value := queue[0]
		kind := value.Kind()
		if kind != reflect.Struct && kind != reflect.Pointer && kind != reflect.Interface ||
			isStoreType(value.Type()) || !value.markVisited(isVisited) {
			continue
		}
		for index, part := range value.appendParts(nil) {
			var fieldOption string
			if kind == reflect.Struct {
				_, fieldOption, _ = strings.Cut(value.Type().Field(index).Tag.Get(nameTagKey), ",")
			}
			if fieldOption == "" {
				queue = append(queue, part)
			} else if fieldOption == option && part.CanAddr() {
				part.Value = reflect.NewAt(part.Type(), unsafe.Pointer(part.UnsafeAddr())).Elem()
				fields = append(fields, part)
			}
		}
	}
	return fields
}

// NewTransientFieldReset returns a function that zeroes the transient fields of machine.
func NewTransientFieldReset(machine any) func() {
	fields := findTaggedFields(machine, transientOption)
	return func() {
		for _, field := range fields {
			field.SetZero()
		}
	}
}

// HasDerivedFields reports whether CompareDerivedFields has a field to compare.
func HasDerivedFields(machine any) bool { return len(findTaggedFields(machine, derivedOption)) > 0 }

// CompareDerivedFields returns an error if a derived field of machine, other than a function, differs in reloaded.
func CompareDerivedFields(machine, reloaded any) error {
	expected := findTaggedFields(reloaded, derivedOption)
	for index, field := range findTaggedFields(machine, derivedOption) {
		if field.Kind() != reflect.Func && !reflect.DeepEqual(field.Interface(), expected[index].Interface()) {
			return fmt.Errorf("%s is tagged as derived, but ReloadState gives it another value", field.name)
		}
	}
	return nil
}

// CopyApplicationArrays loads the used chunks of the application's arrays of source into s, which is empty.
func (s *Store) CopyApplicationArrays(source *Store) error {
	for id, region := range source.regions {
		for index := range region.isWritable {
			if IsReservedID(id) || !region.isUsed[index] {
				continue
			}
			if err := s.LoadChunk(uint64(id)<<32|uint64(index), region.getChunk(index)); err != nil {
				return err
			}
		}
	}
	return nil
}
