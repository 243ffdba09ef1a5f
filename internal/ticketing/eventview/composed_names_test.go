package eventview

import (
	"strings"
	"testing"
)

func TestComposeNameChangesOnlyStableNames(t *testing.T) {
	for text, expected := range map[string]string{
		"Cafe\u0301":         "Caf\u00e9",
		"Caf\u00e9":          "Caf\u00e9",
		"\u1112\u1161\u11ab": "\ud55c",
		"x\u0301":            "x\u0301",
		"e\u0301\xff":        "e\u0301\xff",
		"\u0958\u0958":       "\u0958\u0958",     // The normal form is too long.
		"\U000105d2\u0307":   "\U000105d2\u0307", // Composes from Unicode 16 on.
	} {
		name := []byte(text + "\x00")
		isChanged := ComposeName(name)
		if actual := strings.TrimRight(string(name), "\x00"); actual != expected || isChanged != (text != expected) {
			t.Errorf("%+q: name = %+q, changed = %v, expected %+q", text, actual, isChanged, expected)
		}
	}
}
