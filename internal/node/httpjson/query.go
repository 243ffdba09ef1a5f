package httpjson

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// ParseQuery rejects query parameters that are repeated or not in parameterNames. The result is read-only.
func ParseQuery(request *http.Request, parameterNames ...string) (query url.Values, err error) {
	if request.URL.RawQuery == "" {
		return query, nil
	}
	query, err = url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, NewInputError("invalid query: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(parameterNames, name) {
			return nil, NewInputError("query parameter %q is unknown, expected one of %q", name, parameterNames)
		}
		if len(values) > 1 {
			return nil, NewInputError("query parameter %q has the values %q, expected one", name, values)
		}
	}
	return query, nil
}

// ParseOnlyParameter is ParseQuery for a route with one parameter. It allocates nothing unless the value has escapes.
func ParseOnlyParameter(request *http.Request, name string) (value string, exists bool, err error) {
	actualName, value, _ := strings.Cut(request.URL.RawQuery, "=")
	if actualName == name && !strings.ContainsAny(value, "&;%+") {
		return value, true, nil
	}
	query, err := ParseQuery(request, name)
	return query.Get(name), query.Has(name), err
}

// ParseBool returns the parameter name, or defaultValue if it is absent.
func ParseBool(query url.Values, name string, defaultValue bool) (bool, error) {
	switch text := query.Get(name); text {
	case "":
		return defaultValue, nil
	case "true", "false":
		return text == "true", nil
	default:
		return false, NewInputError("%s is %q, expected true or false", name, text)
	}
}

// CheckNoEmptyValue rejects a parameter whose value a script has lost, where its default would do harm.
func CheckNoEmptyValue(query url.Values) error {
	for name := range query {
		if query.Get(name) == "" {
			return NewInputError("query parameter %q is empty", name)
		}
	}
	return nil
}
