#include "textflag.h"

// NEXT advances AX by a cache line, but not beyond BX, and prefetches it.
#define NEXT \
	ADDQ       $64, AX; \
	CMPQ       AX, BX;  \
	CMOVQHI    BX, AX;  \
	PREFETCHT0 (AX)

// func LoadRange(address unsafe.Pointer, size uintptr)
//
// Repeating a prefetch costs less than mispredicting the length of a short loop.
TEXT ·LoadRange(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	MOVQ       size+8(FP), BX
	LEAQ       -1(AX)(BX*1), BX
	ANDQ       $-64, AX
	ANDQ       $-64, BX
	PREFETCHT0 (AX)

loop:
	NEXT
	NEXT
	NEXT
	NEXT
	NEXT
	CMPQ AX, BX
	JB   loop
	RET

// func LoadElements(base unsafe.Pointer, elementSize uintptr, indexes []uint32)
TEXT ·LoadElements(SB), NOSPLIT, $0-40
	MOVQ base+0(FP), AX
	MOVQ elementSize+8(FP), BX
	MOVQ indexes_base+16(FP), SI
	MOVQ indexes_len+24(FP), CX
	LEAQ -1(BX), DI
	ANDQ BX, DI           // 0 if the size is a power of two: an element then has one cache line.
	JMP  check

loop:
	MOVL       (SI), DX
	ADDQ       $4, SI
	IMULQ      BX, DX
	ADDQ       AX, DX
	PREFETCHT0 (DX)
	TESTQ      DI, DI
	JZ         check
	PREFETCHT0 -1(DX)(BX*1)

check:
	DECQ CX
	JGE  loop
	RET

// PREFETCHW_DX is PREFETCHW (DX), which the assembler lacks.
#define PREFETCHW_DX BYTE $0x0f; BYTE $0x0d; BYTE $0x0a

// func loadAddresses(addresses []uintptr)
TEXT ·loadAddresses(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	JMP  check

loop:
	MOVQ       (SI), DX
	ADDQ       $8, SI
	PREFETCHW_DX

check:
	DECQ CX
	JGE  loop
	RET

// func loadSharedAddresses(addresses []uintptr)
TEXT ·loadSharedAddresses(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	JMP  check

loop:
	MOVQ       (SI), DX
	ADDQ       $8, SI
	PREFETCHT0 (DX)

check:
	DECQ CX
	JGE  loop
	RET
