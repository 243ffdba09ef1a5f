package httpjson

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/palomar-seats/packlog/internal/gateway"
)

func TestOnlyAFailureOfTheNodeClosesTheConnection(t *testing.T) {
	for err, isClosed := range map[error]bool{
		gateway.ErrNoPrimary: true, gateway.ErrOverloaded: false, gateway.ErrLogFull: false,
		fmt.Errorf("%w: text", ErrNoKeySpace): false, NewInputError("text"): false,
	} {
		response := httptest.NewRecorder()
		WriteResponse(response, nil, err)
		if value := response.Header().Get("Connection"); (value == "close") != isClosed {
			t.Errorf("the response to %q has Connection %q, expected isClosed %v", err, value, isClosed)
		}
	}
}
