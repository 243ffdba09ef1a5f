package statestore

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"unsafe"
)

// keyOrder lists the parts of a Map's key, from the most significant one.
type keyOrder[K any] []keyPart

// keyPart is an integer or an array of bytes. offset and size are in bytes.
type keyPart struct {
	offset, size uintptr
	isByteArray  bool
	// signBit is 0 for an unsigned integer. Inverting it makes a signed one sort as an unsigned one.
	signBit uint64
}

func appendKeyParts(parts []keyPart, partType reflect.Type, offset uintptr) (_ []keyPart, err error) {
	part := keyPart{offset: offset, size: partType.Size()}
	switch kind := partType.Kind(); {
	case kind == reflect.Array && partType.Elem().Kind() == reflect.Uint8:
		part.isByteArray = true
	case kind == reflect.Array:
		for index := 0; index < partType.Len() && err == nil; index++ {
			parts, err = appendKeyParts(parts, partType.Elem(), offset+uintptr(index)*partType.Elem().Size())
		}
		return parts, err
	case kind == reflect.Struct:
		for field := range partType.Fields() {
			if err == nil {
				parts, err = appendKeyParts(parts, field.Type, offset+field.Offset)
			}
		}
		return parts, err
	case kind >= reflect.Int && kind <= reflect.Int64:
		part.signBit = 1 << (8*part.size - 1)
	case kind > reflect.Uintptr:
		return nil, fmt.Errorf("the key contains a %v, expected only integers and booleans", partType)
	}
	return append(parts, part), nil
}

// compareKeys returns -1, 0 or 1, as cmp.Compare does.
func (o keyOrder[K]) compareKeys(firstKey, secondKey *K) (comparison int) {
	for index := 0; index < len(o) && comparison == 0; index++ {
		part := &o[index]
		first := unsafe.Add(unsafe.Pointer(firstKey), part.offset)
		second := unsafe.Add(unsafe.Pointer(secondKey), part.offset)
		if part.isByteArray {
			comparison = bytes.Compare(part.getBytes(first), part.getBytes(second))
		} else {
			comparison = cmp.Compare(part.loadInteger(first)^part.signBit, part.loadInteger(second)^part.signBit)
		}
	}
	return comparison
}

func (p *keyPart) getBytes(address unsafe.Pointer) []byte {
	return unsafe.Slice((*byte)(address), p.size)
}

func (p *keyPart) loadInteger(address unsafe.Pointer) uint64 {
	switch p.size {
	case 1:
		return uint64(*(*uint8)(address))
	case 2:
		return uint64(*(*uint16)(address))
	case 4:
		return uint64(*(*uint32)(address))
	default:
		return *(*uint64)(address)
	}
}
