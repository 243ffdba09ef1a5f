// Package lasterror shares the latest result of a repeated task with other goroutines.
package lasterror

import "sync"

// Value is safe for concurrent use. The zero Value holds nil.
type Value struct {
	mutex sync.Mutex
	err   error
}

// Get returns the argument of the last Set.
func (e *Value) Get() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.err
}

// Set returns err.
func (e *Value) Set(err error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.err = err
	return err
}
