// Package require holds the assertions that the tests of several packages share. Each one ends the
// test if it fails.
package require

import (
	"errors"
	"os"
	"os/exec"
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

// Prerequisite takes the error of the check for a program, privilege or facility that the test needs. That error
// fails the test if the environment variable CI is set, and otherwise skips it.
func Prerequisite(t testing.TB, name string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	endTest := t.Skipf
	if os.Getenv("CI") != "" {
		endTest = t.Fatalf
	}
	endTest("the test needs %s: %v", name, err)
}

// RootUser makes the effective user ID 0 a Prerequisite.
func RootUser(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		Prerequisite(t, "root privileges", os.ErrPermission)
	}
}

// FindProgram returns the path of a program that is a Prerequisite.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	Prerequisite(t, name, err)
	return path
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
