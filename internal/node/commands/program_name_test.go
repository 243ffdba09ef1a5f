package commands

import "testing"

func TestHintsNameTheProgramThatHasTheCommand(t *testing.T) {
	program := Program{Name: "counter"}
	for text, expected := range map[string]string{
		"The cluster waits for 'packlog bootstrap'": "The cluster waits for 'counter bootstrap'",
		"run packlog recover --trust-disk":          "run counter recover --trust-disk",
		"run 'packlog tail --forget audit'":         "run 'packlog tail --forget audit'",
		"this build of packlog is too old":          "this build of packlog is too old",
	} {
		if actual := program.replaceName(text); actual != expected {
			t.Errorf("the hint is %q, expected %q", actual, expected)
		}
	}
}
