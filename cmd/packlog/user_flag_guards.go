package main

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

// rejectAmbiguousFlags makes the flags of command refuse a second value, which would silently replace the
// first, and an empty one, which is usually an unset shell variable and would select a wider default.
func rejectAmbiguousFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "bool" && flag.Name != "addresses" {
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
	return v.Value.Set(text)
}
