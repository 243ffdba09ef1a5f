package server

import (
	"fmt"
	"strings"

	"github.com/palomar-seats/packlog"
)

// FindApplication returns the application with a name.
func FindApplication(applications []*packlog.Application, name string) (*packlog.Application, error) {
	for _, application := range applications {
		if application.Name == name {
			return application, nil
		}
	}
	return nil, fmt.Errorf("the application is %q, but this program runs only %s",
		name, ListApplicationNames(applications))
}

// ListApplicationNames returns a text such as "ticketing or eventlog".
func ListApplicationNames(applications []*packlog.Application) string {
	var names []string
	for _, application := range applications {
		names = append(names, application.Name)
	}
	return strings.Join(names, " or ")
}
