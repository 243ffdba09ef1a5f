#include "textflag.h"

// func prefetchBytes(address unsafe.Pointer, size uintptr)
TEXT ·prefetchBytes(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), BX
	LEAQ -1(AX)(BX*1), BX

	// The iteration count depends on size alone, so that the branch is predictable.
loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	PREFETCHT0 (BX)
	RET
