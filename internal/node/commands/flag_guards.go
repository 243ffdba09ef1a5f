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
	emptyValueFlags = []string{"row"}
)

// RejectAmbiguousFlags makes the flags of command refuse a second value, which would silently replace the
// first, and an empty one, which is usually an unset shell variable and would select a wider default.
// It also refuses a path that the shell has not expanded, and an integer that pflag would read as octal.
// It covers the subcommands, and may be called again.
func RejectAmbiguousFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isGuarded := flag.Value.(guardedValue); !isGuarded && flag.Value.Type() != "bool" {
			flag.Value = guardedValue{flag.Value, flag}
			if flag.DefValue == "[]" || flag.DefValue == "0s" { // The help omits these only for pflag's own types.
				flag.DefValue = ""
			}
		}
	})
	for _, subcommand := range command.Commands() {
		RejectAmbiguousFlags(subcommand)
	}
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
	_, isList := v.Value.(pflag.SliceValue)
	if v.flag.Changed && !isList && !slices.Contains(repeatableFlags, v.flag.Name) {
		return fmt.Errorf("--%s is given twice, expected one value", v.flag.Name)
	}
	if strings.HasPrefix(text, "~/") {
		return errors.New("the shell has not expanded ~: write the full path")
	}
	for element := range strings.SplitSeq(text, ",") {
		digits := strings.TrimLeft(element, "+-")
		if strings.Contains(v.Type(), "int") && len(digits) > 1 && digits[0] == '0' {
			return errors.New("expected a decimal integer without leading zeros")
		}
	}
	return v.Value.Set(text)
}
