package httpserver

import "runtime"

// stackPaddingSize and the frames of an idle connection fill a quarter of the 16 KiB that a request needs.
const stackPaddingSize = 3 << 10

// callWithStackPadding keeps a collection from halving the stack, as it does if less than a quarter is in use. Each
// connection would then grow its stack again right after the collection (journal/4050-tail-of-the-tour.md).
//
//go:noinline
func callWithStackPadding(function func()) {
	var padding [stackPaddingSize]byte
	function()
	runtime.KeepAlive(&padding)
}
