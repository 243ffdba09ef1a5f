package eventlog

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// errFenced means that another call has fenced the token of an attempt, which is not applied.
var errFenced = errors.New("another call has fenced the attempt")

// fencingToken is sent with every keyed append. docs/reference/http-api.md#fences has the rules.
type fencingToken struct {
	value string
	// needsFence is set once a call has ended although one of its attempts with this token may still apply.
	needsFence atomic.Bool
}

// tokenSource has the current token of one credential. It replaces only a fenced token.
type tokenSource struct{ current atomic.Pointer[fencingToken] }

func (s *tokenSource) getToken() *fencingToken {
	if s.current.Load() == nil {
		s.replaceToken(nil)
	}
	return s.current.Load()
}

func (s *tokenSource) replaceToken(fencedToken *fencingToken) {
	s.current.CompareAndSwap(fencedToken, &fencingToken{value: rand.Text()})
}

// fenceEarlierCalls returns nil once no attempt of a call that has ended can apply.
func (a *keyedAppend) fenceEarlierCalls(ctx context.Context) error {
	token := a.tokens.getToken()
	if !token.needsFence.Load() {
		return nil
	}
	body, err := json.Marshal(map[string]string{"token": token.value})
	if err == nil {
		fence := keyedAppend{
			addressSet: a.addressSet, tokens: a.tokens, config: a.config, path: wire.FencesPath, body: body,
		}
		_, err = fence.sendAttempts(ctx)
	}
	if err != nil {
		return fmt.Errorf("fence an earlier append that may still apply: %w", err)
	}
	a.tokens.replaceToken(token)
	return nil
}
