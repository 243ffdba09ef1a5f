package transport

import (
	"crypto/tls"
	"reflect"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/prefetch"
)

// Most of the time that a small TLS record takes is cache misses on the keys and the input buffer,
// which lie behind private pointers of tls.Conn (journal/052-gateway-cpu.md). Their addresses serve
// only as prefetch hints: if a Go release renames a field, records get slower and a test fails.

// prefetchedInputSize covers a typical request.
const prefetchedInputSize = 640

// cipherMemory is the memory of the wrapper around one direction's AEAD, and that of the AEAD.
type cipherMemory [2][]byte

// tlsMemory locates what a record touches outside tls.Conn.
type tlsMemory struct {
	input, output cipherMemory
	// inputBuffer is the value that *inputBufferField had after the last read.
	inputBuffer      []byte
	inputBufferField *[]byte
}

func locateTLSMemory(records *tls.Conn) (memory tlsMemory) {
	conn := reflect.ValueOf(records).Elem()
	memory.input, memory.output = locateCipher(getField(conn, "in")), locateCipher(getField(conn, "out"))
	if field := getField(getField(conn, "rawInput"), "buf"); field.IsValid() && field.Type() == reflect.TypeFor[[]byte]() {
		memory.inputBufferField = (*[]byte)(field.Addr().UnsafePointer())
	}
	return memory
}

func locateCipher(value reflect.Value) (memory cipherMemory) {
	for index, name := range []string{"cipher", "aead"} {
		field := getField(value, name)
		if field.Kind() != reflect.Interface || field.Elem().Kind() != reflect.Pointer {
			break
		}
		value = field.Elem().Elem()
		memory[index] = unsafe.Slice((*byte)(field.Elem().UnsafePointer()), value.Type().Size())
	}
	return memory
}

// getField returns the zero Value unless value is a struct with that field.
func getField(value reflect.Value, name string) reflect.Value {
	if value.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return value.FieldByName(name)
}

func (m *tlsMemory) updateInputBuffer() {
	if m.inputBufferField != nil {
		buffer := *m.inputBufferField
		m.inputBuffer = buffer[:min(cap(buffer), prefetchedInputSize)]
	}
}

func (m *cipherMemory) prefetch() {
	prefetch.LoadSlice(m[0])
	prefetch.LoadSlice(m[1])
}

func (s *tlsSession) prefetchForInput() {
	prefetch.LoadValue(s.records)
	s.memory.input.prefetch()
	prefetch.LoadSlice(s.memory.inputBuffer)
}

func (s *tlsSession) prefetchForOutput() {
	prefetch.LoadValue(s.records)
	s.memory.output.prefetch()
}
