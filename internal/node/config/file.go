package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// Load reads the cluster file at path, applies overrides (see ApplyOverrides),
// validates the result and resolves relative paths against the file's directory.
func Load(path string, overrides ...string) (*Cluster, error) {
	return loadSource(path, func() (*Cluster, string, error) {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, "", fmt.Errorf("read the cluster file: %w", err)
		}
		cluster, err := Parse(content, overrides...)
		if err != nil {
			return nil, "", fmt.Errorf("%s: %w", path, err)
		}
		cluster, err = cluster.ResolvePaths(filepath.Dir(path))
		return cluster, string(content), err
	})
}

// LoadFromReplica is Load for a gateway that has the GetFileContent of a replica, and its own credentials.
func LoadFromReplica(getContent func() string, credentialsDirectory string, overrides []string) (*Cluster, error) {
	return loadSource("", func() (*Cluster, string, error) {
		content := getContent()
		cluster, err := Parse([]byte(content), overrides...)
		if err != nil {
			return nil, "", fmt.Errorf("the cluster file of the replicas: %w", err)
		}
		cluster.CredentialsDirectory = credentialsDirectory
		return cluster, content, nil
	})
}

// ResolvePaths returns a copy in which relative paths are joined to directory.
func (c *Cluster) ResolvePaths(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	resolved := *c
	resolved.ArchiveStores = slices.Clone(c.ArchiveStores)
	fields := []*string{&resolved.DataDirectory, &resolved.CredentialsDirectory}
	if !storeurl.IsRemote(c.ArchiveDirectory) { // validateArchiveStores refuses a URL.
		fields = append(fields, &resolved.ArchiveDirectory)
	}
	for index, url := range resolved.ArchiveStores {
		if !storeurl.IsRemote(url) {
			fields = append(fields, &resolved.ArchiveStores[index])
		} else if resolved.ArchiveStores[index], err = storeurl.Normalize(url); err != nil {
			return nil, fmt.Errorf("archive_stores[%d]: %w", index, err)
		}
	}
	for _, field := range fields {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	return &resolved, resolved.validateArchiveStores()
}

// Parse decodes a cluster file over the defaults, applies overrides and
// validates the result.
func Parse(content []byte, overrides ...string) (*Cluster, error) {
	cluster := NewDefault()
	if err := DecodeStrict(content, cluster); err != nil {
		return nil, err
	}
	if err := checkDurationUnits(content); err != nil {
		return nil, err
	}
	if cluster.Application.Normalize() != "" && cluster.Limits.MaxSeatCount == NewDefaultLimits().MaxSeatCount {
		cluster.Limits.MaxSeatCount = 0
	}
	if err := cluster.ApplyOverrides(overrides); err != nil {
		return nil, err
	}
	if err := cluster.Validate(); err != nil {
		return nil, err
	}
	return cluster, nil
}

var overrideKeyPattern = regexp.MustCompile(`^[a-z0-9_]+(\.[a-z0-9_]+){0,2}$`)

// ApplyOverrides sets values from assignments such as "retention_bytes=1GiB"
// or "limits.max_session_count=1000". Strings need no quotes. It does not
// validate the result.
func (c *Cluster) ApplyOverrides(overrides []string) error {
	for _, override := range overrides {
		key, value, hasValue := strings.Cut(override, "=")
		if !hasValue || !overrideKeyPattern.MatchString(key) {
			return fmt.Errorf("override %q: expected key=value or table.key=value", override)
		}
		if table, _, _ := strings.Cut(key, "."); table == "replicas" || table == "gateways" {
			return fmt.Errorf("override %q: %s can be changed only in the cluster file", override, table)
		}
		if strings.HasPrefix(value, "~/") {
			return fmt.Errorf("override %q: the shell has not expanded ~; write the full path", override)
		}
		if err := checkDurationUnits([]byte(override)); err != nil {
			return fmt.Errorf("override %q: %w", override, err)
		}
		if !strings.Contains(value, "\n") && DecodeStrict([]byte(key+"="+value), c) == nil {
			continue
		}
		if err := DecodeStrict([]byte(key+"="+strconv.Quote(value)), c); err != nil {
			return fmt.Errorf("override %q: %w", override, err)
		}
	}
	return nil
}

// checkDurationUnits rejects a duration that is a bare integer other than 0, which the decoder reads as nanoseconds.
// Only tables have durations. Invalid TOML is left to DecodeStrict.
func checkDurationUnits(content []byte) error {
	var document map[string]any
	_ = toml.Unmarshal(TrimByteOrderMark(content), &document)
	for tableName, value := range document {
		table, _ := value.(map[string]any)
		for name, value := range table {
			key := tableName + "." + name
			if number, _ := value.(int64); number != 0 && isDurationKey(key) {
				return fmt.Errorf("%s is %d: the duration has no unit, expected a value such as \"250ms\"", key, number)
			}
		}
	}
	return nil
}

// isDurationKey reports whether key takes a duration.
func isDurationKey(key string) bool {
	accepts := func(value string) bool { return DecodeStrict([]byte(key+"="+value), NewDefault()) == nil }
	return accepts(`"1s"`) && accepts("1")
}

// Save writes the configuration to path. The defaults of the tuning tables are comments, so the file follows a
// later release that changes or removes one.
func (c *Cluster) Save(path string) error {
	return WriteFileAtomically(path, commentOutDefaults(encodeCluster(c)), 0o644)
}

// TrimByteOrderMark removes the mark with which some Windows editors start a UTF-8 file.
func TrimByteOrderMark(content []byte) []byte { return bytes.TrimPrefix(content, []byte("\ufeff")) }

// typeMismatchPattern matches the decoder's message that names Go struct fields.
var typeMismatchPattern = regexp.MustCompile(`cannot decode TOML (.+) into struct field \S+ of type (\S+)`)

// DecodeStrict decodes TOML into target. Its errors name the line and the key,
// and an unknown key is an error.
func DecodeStrict(content []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(TrimByteOrderMark(content))).DisallowUnknownFields().Decode(target)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		problems := make([]error, len(unknown.Errors))
		for index, problem := range unknown.Errors {
			line, _ := problem.Position()
			problems[index] = fmt.Errorf("line %d: unknown key %s", line, strings.Join(problem.Key(), "."))
		}
		return errors.Join(problems...)
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, _ := invalid.Position()
		message := strings.TrimPrefix(invalid.Error(), "toml: ")
		message = typeMismatchPattern.ReplaceAllString(message, "the value is a TOML $1, expected $2")
		if key := strings.Join(invalid.Key(), "."); key != "" {
			message = key + ": " + message
		}
		return fmt.Errorf("line %d: %s", line, message)
	}
	return err
}

// WriteFileAtomically replaces the file at path durably. A concurrent reader
// sees the old or the new content, and the content is never readable beyond mode.
func WriteFileAtomically(path string, content []byte, mode os.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, writeErr := file.Write(content)
	if err := errors.Join(writeErr, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
