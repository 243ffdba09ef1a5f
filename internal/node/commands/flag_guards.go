package commands

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// repeatableFlags collect their values, or choose a connection, for which a wrapper's default is overridden.
	repeatableFlags = []string{"seat", "column", "config", "credential", "timeout"}
	// emptyValueFlags have a meaning for the empty string.
	emptyValueFlags = []string{"row", "credential"}
)

// RejectAmbiguousFlags makes the flags of command refuse a second value, which would silently replace the
// first, and an empty one, which is usually an unset shell variable and would select a wider default.
// It also refuses a path that the shell has not expanded, and an integer that pflag would read as octal.
func RejectAmbiguousFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.Value.Type() != "bool" {
			flag.Value = guardedValue{flag.Value, flag}
		}
	})
}

type guardedValue struct {
	pflag.Value
	flag *pflag.Flag
}

// Set implements pflag.Value.
func (v guardedValue) Set(text string) error {
	if strings.TrimSpace(text) == "" && !slices.Contains(emptyValueFlags, v.flag.Name) {
		return errors.New("the value is empty")
	}
	if v.flag.Changed && !slices.Contains(repeatableFlags, v.flag.Name) {
		return fmt.Errorf("--%s is given twice, expected one value", v.flag.Name)
	}
	if strings.HasPrefix(text, "~/") {
		return errors.New("the shell has not expanded ~: write the full path")
	}
	if strings.Contains(v.Type(), "int") && len(text) > 1 && text[0] == '0' {
		return errors.New("expected a decimal integer without leading zeros")
	}
	return v.Value.Set(text)
}
