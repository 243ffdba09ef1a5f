package credentials

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// ChangesFileName is the name of the file of signed changes, in a credentials directory or a data directory.
const ChangesFileName = "registry.changes"

func getChangesPath(directory string) string { return filepath.Join(directory, ChangesFileName) }

// changeFile is an append-only file with one change per line.
type changeFile struct {
	path      string
	storedIDs map[string]bool
}

// readChangeFile returns the changes of a file, which may be absent. It skips damaged lines, which a peer replaces.
// known saves the time to parse a change again.
func readChangeFile(path string, known map[string]*change) (*changeFile, []*change, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	lines := bytes.Split(content, []byte("\n"))
	changes := make([]*change, len(lines))
	var parsers errgroup.Group
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	for index, line := range lines {
		id, _, _ := bytes.Cut(line, []byte(" "))
		if changes[index] = known[string(id)]; changes[index] == nil {
			parsers.Go(func() error {
				changes[index], _ = parseChange(bytes.Clone(bytes.TrimSpace(line)))
				return nil
			})
		}
	}
	_ = parsers.Wait() // No parser returns an error.
	changes = slices.DeleteFunc(changes, func(c *change) bool { return c == nil })
	file := &changeFile{path: path, storedIDs: map[string]bool{}}
	for _, c := range changes {
		file.storedIDs[c.id] = true
	}
	return file, changes, nil
}

// storeChanges durably appends those of changes that the file lacks.
func (f *changeFile) storeChanges(changes []*change) error {
	changes = slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return f.storedIDs[c.id] })
	if len(changes) == 0 {
		return nil
	}
	content := []byte("\n") // It ends the partial line of an interrupted write.
	for _, c := range changes {
		content = append(append(content, c.line...), '\n')
	}
	file, err := os.OpenFile(f.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, publicFileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
		return err
	}
	for _, c := range changes {
		f.storedIDs[c.id] = true
	}
	return nil
}
