// Package require holds the assertions that the tests of several packages share. Each one ends the
// test if it fails.
package require

import (
	"errors"
	"strings"
	"testing"
)

// NoError requires that err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ErrorText requires an error whose message contains expectedText.
func ErrorText(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that contains %q", err, expectedText)
	}
}

// ErrorIs is ErrorText for an error that must also wrap expected.
func ErrorIs(t testing.TB, err, expected error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
	ErrorText(t, err, expectedText)
}
