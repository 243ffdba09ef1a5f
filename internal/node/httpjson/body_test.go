package httpjson

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestBodyIsIndependentOfThePreviousBody(t *testing.T) {
	cases := []struct{ body, expectedName, expectedError string }{
		{`{"name":"a"}`, "a", ""},
		{" \n{\"name\":\"b\"}\r\n\t ", "b", ""},
		{`{"name":"c"` + strings.Repeat(" ", 5000) + `}`, "c", ""},
		{`null`, "", ""},
		{" \n", "", "body is empty"},
		{`{"name":"d"}{"name":"e"}`, "", "data after"},
		{`{"name":"d"}` + strings.Repeat(" ", 50_000) + `{"name":"e"}`, "", "data after"},
		{`{"name":"f"`, "", "unexpected EOF"},
		{`{"name":"g","name":"h"}`, "", "appears twice"},
		{`{"other":1}`, "", "unknown field"},
		{strings.Repeat(" ", MaxBodySize) + `{}`, "", "exceeds"},
	}
	decodeName := func(body string) (string, error) {
		var value struct{ Name string }
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))
		if err := DecodeBody(request, &value); err != nil {
			return "", err
		}
		return value.Name, nil
	}
	for previousIndex, previous := range cases {
		for index, current := range cases {
			_, _ = decodeName(previous.body)
			name, err := decodeName(current.body)
			if name != current.expectedName || (err == nil) != (current.expectedError == "") ||
				err != nil && !strings.Contains(err.Error(), current.expectedError) {
				t.Errorf("body %d after body %d gave name %q and error %v, expected %q and %q",
					index, previousIndex, name, err, current.expectedName, current.expectedError)
			}
		}
	}
}
