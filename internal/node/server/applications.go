package server

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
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

func (p *process) readApplicationFile() string {
	content, _ := os.ReadFile(p.getApplicationFilePath()) // It is optional.
	return strings.TrimSpace(string(content))
}

// explainStartError adds the directory's application to a storage.ErrIncompatible. The file has no checksum, so it
// refuses no start by itself.
func (p *process) explainStartError(err error) error {
	name := p.readApplicationFile()
	if !errors.Is(err, storage.ErrIncompatible) || name == "" || name == p.Application.Name {
		return err
	}
	return fmt.Errorf("data directory %s is of application %.32q, but the cluster file is for %q: %w",
		p.Cluster.GetDataDirectory(p.Index), name, p.Application.Name, err)
}

func (p *process) writeApplicationFile() {
	path := p.getApplicationFilePath()
	if cmp.Or(p.readApplicationFile(), wire.DefaultApplication) == p.Application.Name {
		return
	}
	if err := config.WriteFileAtomically(path, []byte(p.Application.Name+"\n"), 0o600); err != nil {
		p.Logger.Warn("the data directory does not name its application yet", "error", err)
	}
}
