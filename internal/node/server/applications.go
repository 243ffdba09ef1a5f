package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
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

// A data directory of another application than wire.DefaultApplication has its name in a file. That serves people
// and error messages; storage.Identity refuses a wrong application without it.
func (p *process) getApplicationFilePath() string {
	return filepath.Join(p.Cluster.GetDataDirectory(p.Index), "application")
}

func (p *process) checkApplicationFile() error {
	content, _ := os.ReadFile(p.getApplicationFilePath()) // It is optional.
	if name := strings.TrimSpace(string(content)); name != "" && name != p.Application.Name {
		return fmt.Errorf("data directory %s is of application %.32q, but the cluster file is for %q",
			p.Cluster.GetDataDirectory(p.Index), name, p.Application.Name)
	}
	return nil
}

func (p *process) writeApplicationFile() {
	path := p.getApplicationFilePath()
	if _, err := os.Stat(path); err == nil || p.Application.Name == wire.DefaultApplication {
		return
	}
	if err := config.WriteFileAtomically(path, []byte(p.Application.Name+"\n"), 0o600); err != nil {
		p.Logger.Warn("the data directory does not name its application yet", "error", err)
	}
}
