//go:build !amd64

package multibatch

// This architecture has no vector kernels.
var (
	useVectorInstructions = false
	selectWordsVector     = selectWords
	expandWordsVector     = expandWords
)
