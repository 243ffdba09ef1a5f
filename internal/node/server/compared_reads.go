package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/admin"
)

const (
	alignedReadParameter = "is_aligned"
	// freshReadParameter replaces a cached view.
	freshReadParameter = "is_fresh"
	// comparisonRoundCount bounds the rounds of one comparison.
	comparisonRoundCount = 4
)

var agePattern = regexp.MustCompile(`"age":-?\d+,?`)

// queryTwoReplicas returns the first answer that two replicas give. The first round omits the primary.
func (r *replicaReader) queryTwoReplicas(
	ctx context.Context, query packlog.StateQuery, path string, queryText []byte, timeout time.Duration, answer any,
) (wasRefused bool, _ error) {
	type response struct {
		body json.RawMessage
		err  error
	}
	path += alignedReadParameter + "&"
	var failures []error
	for round := 0; round < comparisonRoundCount && ctx.Err() == nil; round++ {
		indexes, roundPath := r.orderReplicas(), path
		if round > 0 || query.IsStateless {
			roundPath += allowsPrimaryParameter + "&" + freshReadParameter
		}
		responses := make(chan response, len(indexes))
		for _, index := range indexes {
			go func() {
				var body json.RawMessage
				err := r.callReplica(ctx, index, roundPath, queryText, timeout, &body)
				responses <- response{body, err}
			}()
		}
		isSeen := map[string]bool{}
		for range indexes {
			next := <-responses
			if next.err != nil {
				refusal, isRefusal := errors.AsType[*admin.RefusalError](next.err)
				wasRefused = wasRefused || isRefusal && refusal.StatusCode == http.StatusServiceUnavailable
				failures = append(failures, next.err)
			} else if key := string(agePattern.ReplaceAll(next.body, nil)); isSeen[key] {
				return false, json.Unmarshal(next.body, answer)
			} else {
				isSeen[key] = true
			}
		}
		if query.IsStateless {
			break
		}
	}
	return wasRefused, fmt.Errorf("no two replicas give the same answer: %v", errors.Join(failures...))
}
