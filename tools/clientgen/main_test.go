package main

import (
	"bytes"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestGeneratedFilesMatchTheOpenAPIDocument(t *testing.T) {
	files, err := generateFiles("../..")
	require.NoError(t, err)
	for path, expected := range files {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		if !bytes.Equal(actual, expected) {
			t.Errorf("%s is outdated; run go run ./tools/clientgen", path)
		}
	}
}
