// Package wire defines the byte formats of prepares and of the messages between clients, gateways
// and replicas. All integers are little-endian. Parsers return an error for malformed input and
// never panic; the slices that they return alias their input.
package wire
