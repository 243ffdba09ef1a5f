// Package memorylimit measures how much more memory this process can use before Linux kills it.
package memorylimit

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// cgroupFiles names the files of one version of the memory controller.
type cgroupFiles struct {
	mountPath    string
	limitNames   []string
	usageName    string
	statisticKey string
}

var (
	// memory.high does not kill, but it throttles the whole process.
	cgroupV2Files = cgroupFiles{"sys/fs/cgroup", []string{"memory.max", "memory.high"}, "memory.current", ""}
	cgroupV1Files = cgroupFiles{
		"sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, "memory.usage_in_bytes", "total_",
	}
)

// MeasureAvailableBytes returns the least of the machine's available memory and the memory below the limit of
// each cgroup that contains the process. root is os.DirFS("/"). A limit that it cannot read does not count.
func MeasureAvailableBytes(root fs.FS) int64 {
	availableBytes := int64(math.MaxInt64)
	if kibibytes, exists := findValue(readText(root, "proc/meminfo"), "MemAvailable:"); exists {
		availableBytes = kibibytes << 10
	}
	for line := range strings.Lines(readText(root, "proc/self/cgroup")) {
		// A line is ID:CONTROLLERS:PATH, and version 2 has no controllers.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		switch {
		case len(fields) < 3:
		case fields[1] == "":
			availableBytes = min(availableBytes, cgroupV2Files.measureHierarchy(root, fields[2]))
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			availableBytes = min(availableBytes, cgroupV1Files.measureHierarchy(root, fields[2]))
		}
	}
	return availableBytes
}

// measureHierarchy includes the root, which is the container's own cgroup where cgroupPath is not mounted.
func (c *cgroupFiles) measureHierarchy(root fs.FS, cgroupPath string) int64 {
	availableBytes := c.measureCgroup(root, c.mountPath)
	for directory := path.Join("/", cgroupPath); directory != "/"; directory = path.Dir(directory) {
		availableBytes = min(availableBytes, c.measureCgroup(root, c.mountPath+directory))
	}
	return availableBytes
}

func (c *cgroupFiles) measureCgroup(root fs.FS, directory string) int64 {
	limitBytes := int64(math.MaxInt64)
	for _, name := range c.limitNames {
		if value, err := strconv.ParseInt(readText(root, path.Join(directory, name)), 10, 64); err == nil {
			limitBytes = min(limitBytes, value)
		}
	}
	if limitBytes == math.MaxInt64 {
		return limitBytes
	}
	usedBytes, _ := strconv.ParseInt(readText(root, path.Join(directory, c.usageName)), 10, 64)
	statistics := readText(root, path.Join(directory, "memory.stat"))
	for _, key := range []string{"inactive_file", "active_file"} {
		reclaimableBytes, _ := findValue(statistics, c.statisticKey+key)
		usedBytes -= reclaimableBytes
	}
	return max(limitBytes-max(usedBytes, 0), 0)
}

// readText returns "" for an unreadable file.
func readText(root fs.FS, name string) string {
	content, _ := fs.ReadFile(root, name)
	return strings.TrimSpace(string(content))
}

// findValue returns the number after key at the start of a line.
func findValue(text, key string) (value int64, exists bool) {
	for line := range strings.Lines(text) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] == key {
			value, err := strconv.ParseInt(fields[1], 10, 64)
			return value, err == nil
		}
	}
	return 0, false
}
