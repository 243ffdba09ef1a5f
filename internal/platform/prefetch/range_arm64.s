#include "textflag.h"

// func LoadRange(address unsafe.Pointer, size uintptr)
TEXT ·LoadRange(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	SUB  $1, R1

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	PRFM (R1), PLDL1KEEP
	RET

// func LoadElements(base unsafe.Pointer, elementSize uintptr, indexes []uint32)
TEXT ·LoadElements(SB), NOSPLIT, $0-40
	MOVD base+0(FP), R0
	MOVD elementSize+8(FP), R1
	MOVD indexes_base+16(FP), R2
	MOVD indexes_len+24(FP), R3
	SUB  $1, R1, R5
	CBZ  R3, done

loop:
	MOVWU.P 4(R2), R4
	MUL     R1, R4
	ADD     R0, R4
	PRFM    (R4), PLDL1KEEP
	ADD     R5, R4
	PRFM    (R4), PLDL1KEEP
	SUB     $1, R3
	CBNZ    R3, loop

done:
	RET

// func loadAddresses(addresses []uintptr)
TEXT ·loadAddresses(SB), NOSPLIT, $0-24
	MOVD addresses_base+0(FP), R0
	MOVD addresses_len+8(FP), R1
	CBZ  R1, done

loop:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP
	SUB    $1, R1
	CBNZ   R1, loop

done:
	RET

// func loadSharedAddresses(addresses []uintptr)
TEXT ·loadSharedAddresses(SB), NOSPLIT, $0-24
	JMP ·loadAddresses(SB)
