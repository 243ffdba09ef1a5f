package seatimport

import (
	"regexp"
	"sync"
)

// lazyPattern is a regular expression that is compiled at its first use, not at the start of every command.
type lazyPattern func() *regexp.Regexp

func newLazyPattern(expression string) lazyPattern {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}

func (p lazyPattern) MatchString(text string) bool { return p().MatchString(text) }

func (p lazyPattern) FindStringSubmatch(text string) []string { return p().FindStringSubmatch(text) }

func (p lazyPattern) FindAllString(text string, maxCount int) []string {
	return p().FindAllString(text, maxCount)
}

func (p lazyPattern) ReplaceAllString(text, replacement string) string {
	return p().ReplaceAllString(text, replacement)
}
