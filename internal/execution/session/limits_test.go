package session

import (
	"strings"
	"testing"
)

// The tables are tested through the executor, against a model: see internal/execution/executor.

func TestValidateNamesTheField(t *testing.T) {
	if err := NewDefaultLimits().Validate(); err != nil {
		t.Fatal(err)
	}
	for field, invalidate := range map[string]func(*Limits){
		"MaxSessionCount": func(l *Limits) { l.MaxSessionCount = MaxSessionCount + 1 },
		"IdleTimeout":     func(l *Limits) { l.IdleTimeout = 0 },
		"ReplyCacheBytes": func(l *Limits) { l.ReplyCacheBytes = -1 },
		"KeyWindow":       func(l *Limits) { l.KeyWindow = MaxDuration + 1 },
		"KeyTableBytes":   func(l *Limits) { l.KeyTableBytes = MaxTableBytes + 1 },
	} {
		limits := NewDefaultLimits()
		invalidate(&limits)
		if err := limits.Validate(); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("error %v, expected one that names %s", err, field)
		}
	}
}
