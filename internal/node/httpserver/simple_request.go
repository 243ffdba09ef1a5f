package httpserver

import "bytes"

// maxHeaderNameSize bounds the header names of a SimpleRequest.
const maxHeaderNameSize = 64

// SimpleRequest is an HTTP/1.1 GET request without a body that keeps its connection open. Its fields refer to the
// input, and are nil for an absent header.
type SimpleRequest struct {
	Target, Host, Authorization, AcceptEncoding, IfNoneMatch []byte
}

// parseSimpleRequest returns the request at the start of input and its size. The size is 0 if that request is
// incomplete, is not a SimpleRequest, or has any syntax that two parsers could read differently.
func parseSimpleRequest(input []byte) (request SimpleRequest, size int) {
	line, rest, isValid := cutLine(input)
	line, isGet := bytes.CutPrefix(line, []byte("GET "))
	target, isHTTP11 := bytes.CutSuffix(line, []byte(" HTTP/1.1"))
	request.Target, isValid = target, isValid && isGet && isHTTP11
	for isValid {
		line, rest, isValid = cutLine(rest)
		if isValid && len(line) == 0 {
			return request, len(input) - len(rest)
		}
		if isValid {
			isValid = request.addHeader(line)
		}
	}
	return SimpleRequest{}, 0
}

// cutLine splits input at its first CRLF. A valid line has only printable ASCII characters.
func cutLine(input []byte) (line, rest []byte, isValid bool) {
	line, rest, isValid = bytes.Cut(input, []byte("\r\n"))
	for _, character := range line {
		isValid = isValid && character >= ' ' && character <= '~'
	}
	return line, rest, isValid
}

// addHeader reports whether the request is still a SimpleRequest with the header in line.
func (r *SimpleRequest) addHeader(line []byte) bool {
	name, value, hasColon := bytes.Cut(line, []byte(":"))
	value = bytes.TrimSpace(value)
	if !hasColon || len(name) == 0 || len(name) > maxHeaderNameSize || len(value) == 0 {
		return false
	}
	var lowerCaseName [maxHeaderNameSize]byte
	for index, character := range name {
		character |= 'a' - 'A'
		if (character < 'a' || character > 'z') && (character < '0' || character > '9') && character != '-' {
			return false
		}
		lowerCaseName[index] = character
	}
	var field *[]byte
	switch string(lowerCaseName[:len(name)]) {
	case "host":
		field = &r.Host
	case "authorization":
		field = &r.Authorization
	case "accept-encoding":
		field = &r.AcceptEncoding
	case "if-none-match":
		field = &r.IfNoneMatch
	case "connection":
		return bytes.EqualFold(value, []byte("keep-alive"))
	case "content-length", "transfer-encoding", "expect":
		return false
	default:
		return true
	}
	isFirst := *field == nil
	*field = value
	return isFirst
}
