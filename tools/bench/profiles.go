package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/tools/bench/measure"
)

// maxProfileDuration bounds the profile of a node, which is one HTTP request.
const maxProfileDuration = time.Minute

func (c *coordinator) createProfileDirectory() error {
	if c.options.ProfileDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(c.options.ProfileDirectory, 0o755); err != nil {
		return fmt.Errorf("create the profile directory: %w", err)
	}
	return nil
}

// getProfilePath returns the file for a process's CPU profile, or "" if profiling is off.
func (c *coordinator) getProfilePath(processName string) string {
	if c.options.ProfileDirectory == "" {
		return ""
	}
	return filepath.Join(c.options.ProfileDirectory, processName+".pprof")
}

// collectProfiles profiles the coordinator and every node from start on. A profile that fails, such
// as that of a killed node, is reported as progress and does not affect the run.
func (c *coordinator) collectProfiles(ctx context.Context, start, duration time.Duration) {
	if c.options.ProfileDirectory == "" || !sleepUntil(ctx, start, nil) {
		return
	}
	duration = min(max(duration.Truncate(time.Second), time.Second), maxProfileDuration)
	var downloads sync.WaitGroup
	for _, id := range c.cluster.getPresentNodeIDs() {
		downloads.Go(func() {
			if err := c.downloadProfile(ctx, id, duration); err != nil {
				c.printProgress("No CPU profile of %s: %v", id, err)
			}
		})
	}
	stopProfile, err := measure.StartCPUProfile(c.getProfilePath("coordinator"))
	if err == nil {
		sleepUntil(ctx, start+duration, nil)
		err = stopProfile()
	}
	if err != nil {
		c.printProgress("No CPU profile of the coordinator: %v", err)
	}
	downloads.Wait()
}

func (c *coordinator) downloadProfile(ctx context.Context, id config.NodeID, duration time.Duration) error {
	const transferTimeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, duration+transferTimeout)
	defer cancel()
	body, err := c.cluster.admin.OpenStream(ctx, id, http.MethodGet,
		fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()))
	if err != nil {
		return err
	}
	defer body.Close()
	return copyToFile(c.getProfilePath(id.String()), body)
}

// saveNodeLogs copies the logs of a local cluster, whose directory is about to be deleted.
func (c *coordinator) saveNodeLogs() error {
	if c.options.ProfileDirectory == "" || c.cluster.local == nil {
		return nil
	}
	for _, id := range c.cluster.nodeIDs {
		log, err := os.Open(c.cluster.local.GetLogPath(id))
		if errors.Is(err, fs.ErrNotExist) { // The run has ended before the node was added.
			continue
		} else if err != nil {
			return err
		}
		err = errors.Join(copyToFile(filepath.Join(c.options.ProfileDirectory, id.String()+".log"), log), log.Close())
		if err != nil {
			return err
		}
	}
	return nil
}

func copyToFile(path string, source io.Reader) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, source)
	return errors.Join(err, file.Close())
}
