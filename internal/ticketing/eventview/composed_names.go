package eventview

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// stableCharacters have the same normal forms in every build, because Unicode never changes those of an assigned
// character. Replicated results depend on this version.
var stableCharacters = rangetable.Assigned("15.0.0")

// ComposeName converts a zero-padded name in place to Unicode normalization form C, in which an import stores names,
// and reports whether that has changed it. It leaves a name whose result would not fit or could differ between builds.
func ComposeName(name []byte) bool {
	if !slices.ContainsFunc(name, func(value byte) bool { return value >= utf8.RuneSelf }) {
		return false // Without an allocation.
	}
	text := strings.TrimRight(string(name), "\x00")
	isUnstable := func(character rune) bool { return !unicode.Is(stableCharacters, character) }
	composed := norm.NFC.String(text)
	if composed == text || len(composed) > len(name) || !utf8.ValidString(text) ||
		strings.ContainsFunc(text, isUnstable) {
		return false
	}
	clear(name[copy(name, composed):])
	return true
}
