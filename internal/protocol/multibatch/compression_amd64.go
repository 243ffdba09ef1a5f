package multibatch

import "golang.org/x/sys/cpu"

// useVectorInstructions selects the AVX-512 kernels, whose output equals that of the portable code.
var useVectorInstructions = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasPOPCNT

// selectWordsVector is selectWords for elements of EventSize or ResultSize. It checks no bounds.
//
//go:noescape
func selectWordsVector(masks, words, elements []byte, elementSize int) (size int)

// expandWordsVector is expandWords for elements of EventSize or ResultSize. It checks no bounds.
//
//go:noescape
func expandWordsVector(elements, masks, words []byte, elementSize int)
