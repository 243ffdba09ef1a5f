//go:build 386 || amd64 || arm || arm64 || loong64 || mips64le || mipsle || ppc64le || riscv64 || wasm

package reservation

import "unsafe"

// The structs are sent and stored as they are in memory, so the package builds on little-endian
// architectures only.

// The encoded sizes in bytes.
const (
	EventSize  = 128
	ResultSize = 32
)

// These declarations compile only if the structs have the encoded sizes.
var (
	_ [EventSize]byte  = [unsafe.Sizeof(Event{})]byte{}
	_ [ResultSize]byte = [unsafe.Sizeof(Result{})]byte{}
)
