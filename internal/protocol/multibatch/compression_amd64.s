#include "go_asm.h"
#include "textflag.h"

// Both functions: AX = masks, BX = words, SI = elements, DX = end of elements,
// Z0 and Z1 (Y0 for results) = the previous element, Z6 = firstWordStep in word 0.

// SELECT appends the words of current that differ from previous, and stores their mask
// byte at offset(AX). Its full-width store stays within words, which is as long as elements.
#define SELECT(current, previous, scratch, offset) \
	VPCMPQ        $4, current, previous, K1; \
	VPCOMPRESSQ.Z current, K1, scratch;      \
	VMOVDQU64     scratch, (BX);             \
	VMOVDQA64     current, previous;         \
	KMOVW         K1, CX;                    \
	MOVB          CX, offset(AX);            \
	POPCNTL       CX, CX;                    \
	LEAQ          (BX)(CX*8), BX

// EXPAND replaces the words of element that the mask byte at offset(AX) selects. It reads only those.
#define EXPAND(element, offset) \
	MOVBLZX   offset(AX), CX;    \
	KMOVW     CX, K1;            \
	VPEXPANDQ (BX), K1, element; \
	POPCNTL   CX, CX;            \
	LEAQ      (BX)(CX*8), BX

// func selectWordsVector(masks, words, elements []byte, elementSize int) (size int)
TEXT ·selectWordsVector(SB), NOSPLIT, $0-88
	MOVQ   masks_base+0(FP), AX
	MOVQ   words_base+24(FP), BX
	MOVQ   elements_base+48(FP), SI
	MOVQ   elements_len+56(FP), DX
	ADDQ   SI, DX
	VPXORQ Z0, Z0, Z0
	VPXORQ Z1, Z1, Z1
	MOVQ   $const_firstWordStep, CX
	VMOVQ  CX, X6
	CMPQ   elementSize+72(FP), $32
	JEQ    results

events:
	CMPQ      SI, DX
	JAE       done
	VMOVDQU64 (SI), Z2
	VMOVDQU64 64(SI), Z3
	VPADDQ    Z6, Z0, Z0
	SELECT(Z2, Z0, Z4, 0)
	SELECT(Z3, Z1, Z5, 1)
	ADDQ      $2, AX
	ADDQ      $128, SI
	JMP       events

results:
	CMPQ      SI, DX
	JAE       done
	VMOVDQU64 (SI), Y2
	VPADDQ    Y6, Y0, Y0
	SELECT(Y2, Y0, Y4, 0)
	INCQ      AX
	ADDQ      $32, SI
	JMP       results

done:
	VZEROUPPER
	SUBQ words_base+24(FP), BX
	MOVQ BX, size+80(FP)
	RET

// func expandWordsVector(elements, masks, words []byte, elementSize int)
TEXT ·expandWordsVector(SB), NOSPLIT, $0-80
	MOVQ   elements_base+0(FP), SI
	MOVQ   elements_len+8(FP), DX
	MOVQ   masks_base+24(FP), AX
	MOVQ   words_base+48(FP), BX
	ADDQ   SI, DX
	VPXORQ Z0, Z0, Z0
	VPXORQ Z1, Z1, Z1
	MOVQ   $const_firstWordStep, CX
	VMOVQ  CX, X6
	CMPQ   elementSize+72(FP), $32
	JEQ    results

events:
	CMPQ      SI, DX
	JAE       done
	PREFETCHT0 1024(BX) // Another core has usually written the pack.
	VPADDQ    Z6, Z0, Z0
	EXPAND(Z0, 0)
	EXPAND(Z1, 1)
	VMOVDQU64 Z0, (SI)
	VMOVDQU64 Z1, 64(SI)
	ADDQ      $2, AX
	ADDQ      $128, SI
	JMP       events

results:
	CMPQ      SI, DX
	JAE       done
	VPADDQ    Y6, Y0, Y0
	EXPAND(Y0, 0)
	VMOVDQU64 Y0, (SI)
	INCQ      AX
	ADDQ      $32, SI
	JMP       results

done:
	VZEROUPPER
	RET
