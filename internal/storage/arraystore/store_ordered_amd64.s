//go:build !race

#include "textflag.h"

// func storeOrdered(address *uint64, value uint64)
TEXT ·storeOrdered(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ value+8(FP), BX
	MOVQ BX, (AX)
	RET
