package arraystore

import (
	"fmt"
	"reflect"
	"strings"
)

// derivedOption follows the comma in the tag of a field that needs no checkpoint.
const derivedOption = "derived"

// parseFieldTag returns the name that replaces that of field, or "", and whether the field is declared as derived.
func parseFieldTag(field reflect.StructField) (name string, isDerived bool) {
	name, option, _ := strings.Cut(field.Tag.Get(nameTagKey), ",")
	return name, option == derivedOption
}

func needsNoCheckpoint(field reflect.StructField) bool {
	_, isDerived := parseFieldTag(field)
	return isDerived || field.Name == "_"
}

// CheckFields returns an error that names each field of machine which a checkpoint omits, unless a tag declares it as
// derived. See journal/bugs/7410-state-outside-the-store.md.
func CheckFields[Machine any](machine Machine) error {
	if kind := reflect.ValueOf(machine).Kind(); kind <= reflect.Complex128 || kind == reflect.String {
		return nil // No method can change it.
	}
	var unstoredNames []string
	isVisited := map[[3]any]bool{}
	for queue := []namedValue{{"machine", reflect.ValueOf(machine)}}; len(queue) > 0; queue = queue[1:] {
		value := queue[0]
		valueType, kind := value.Type(), value.Kind()
		isComposite := kind == reflect.Struct || kind == reflect.Pointer || kind == reflect.Interface
		isMachine := isComposite && valueType.AssignableTo(reflect.TypeFor[Machine]())
		switch {
		case valueType.Size() == 0 || isStoreType(valueType) || !value.markVisited(isVisited):
		case kind == reflect.Interface && !value.IsNil(), isMachine, canHoldDeclaredState(value):
			for index, part := range value.appendParts(nil) {
				if kind != reflect.Struct || !needsNoCheckpoint(valueType.Field(index)) {
					queue = append(queue, part)
				}
			}
		default:
			unstoredNames = append(unstoredNames, value.name)
		}
	}
	if len(unstoredNames) == 0 {
		return nil
	}
	return fmt.Errorf("a restart would lose %s; move the state to an array, or add the tag `%s:\",%s\"` to each field "+
		"that is constant or follows from the arrays or from the current prepare",
		strings.Join(unstoredNames[:min(len(unstoredNames), maxReportedFieldCount)], ", "), nameTagKey, derivedOption)
}

// maxReportedFieldCount bounds the error of CheckFields.
const maxReportedFieldCount = 20

// isStoreType reports whether valueType belongs to package statestore or to this one.
func isStoreType(valueType reflect.Type) bool {
	if valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	return storeTypePattern.MatchString(valueType.String())
}

// canHoldDeclaredState reports whether value can lead to an array or to a derived field, or holds interfaces.
func canHoldDeclaredState(value namedValue) bool {
	switch value.Kind() {
	case reflect.Slice, reflect.Array, reflect.Map:
		if value.Len() == 0 {
			return false // Any later element is outside the store.
		}
	case reflect.Interface:
		return false
	}
	return containsDeclaredState(value.Type(), map[reflect.Type]bool{})
}

func containsDeclaredState(valueType reflect.Type, isVisited map[reflect.Type]bool) bool {
	if isVisited[valueType] {
		return false
	}
	isVisited[valueType] = true
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		isCollection := valueType.Kind() != reflect.Pointer
		return isCollection && valueType.Elem().Kind() == reflect.Interface ||
			containsDeclaredState(valueType.Elem(), isVisited)
	case reflect.Struct:
		for field := range valueType.Fields() {
			if _, isDerived := parseFieldTag(field); isDerived || containsDeclaredState(field.Type, isVisited) {
				return true
			}
		}
	}
	return isStoreType(valueType)
}
