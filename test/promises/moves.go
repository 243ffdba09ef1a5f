package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

// spareSuffix marks the data directory and the watermark on the machine where a replica does not run.
const spareSuffix = ".spare"

// swapPaths exchanges path with its spare. Either may be absent.
func (f *injector) swapPaths(path string) {
	temporaryPath := path + ".swap"
	for _, names := range [][2]string{{path, temporaryPath}, {path + spareSuffix, path},
		{temporaryPath, path + spareSuffix}} {
		if err := os.Rename(names[0], names[1]); !errors.Is(err, fs.ErrNotExist) {
			f.setError(err)
		}
	}
}

// switchMachine moves a stopped replica to its other machine. The machine that it leaves keeps its
// watermark and its data directory. With copiesDirectory, a copy replaces the destination's directory.
func (f *injector) switchMachine(index int, copiesDirectory bool) {
	directory := f.getDataDirectory(index)
	f.swapPaths(f.getWatermarkPath(index))
	f.swapPaths(directory)
	if _, err := os.Stat(directory + spareSuffix); copiesDirectory && err == nil {
		f.eraseDisks(index)
		f.runCommand("cp", "-a", "--sparse=always", directory+spareSuffix, directory)
	}
}

func (f *injector) deleteSpareMachines(indexes ...int) {
	for _, index := range indexes {
		f.setError(errors.Join(os.RemoveAll(f.getDataDirectory(index)+spareSuffix),
			os.RemoveAll(f.getWatermarkPath(index)+spareSuffix)))
	}
}

// moveReplicas restarts running replicas on their other machines, each with or without its directory.
func (f *injector) moveReplicas(indexes ...int) {
	f.stopNodes([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[f.random.IntN(2)], indexes...)
	for _, index := range indexes {
		f.switchMachine(index, f.random.IntN(2) == 0)
	}
	f.startNodes(indexes...)
}

func (f *injector) waitUntilVerified(index int) {
	f.setError(waitUntil(f.ctx, fmt.Sprintf("replica-%d is verified", index), func() bool {
		replicas := f.getStatus().Replicas
		return f.err != nil || index < len(replicas) && replicas[index].Status.Replica.IsVerified
	}))
}

func (f *injector) moveAndReturn() {
	indexes := f.drawMinority()
	for range 2 {
		f.moveReplicas(indexes...)
		f.waitUntilHealthy()
		f.requireService()
	}
	f.deleteSpareMachines(indexes...)
}

// moveRepeatedly also leaves machines on which the recovery has not finished.
func (f *injector) moveRepeatedly() {
	indexes := f.drawMinority()
	for range 8 {
		f.moveReplicas(indexes...)
		f.sleepUpTo(50 * time.Millisecond << f.random.IntN(5))
	}
	f.deleteSpareMachines(indexes...)
}

// returnWitnesses moves a minority to other machines, commits requests on a bare majority that includes
// it, and returns it to its first machines, whose disks still reach their watermarks. Together with
// the replicas that missed the requests it must not serve. With 5 or 6 replicas, one of those has
// missed the moves too, so it does not know the later generations.
func (f *injector) returnWitnesses() {
	minorityCount := f.getMinorityCount()
	witnesses, absentees := f.replicas[:f.replicaCount-minorityCount], f.replicas[f.replicaCount-minorityCount:]
	victims := witnesses[f.random.IntN(2):][:minorityCount]
	f.stopNodes(syscall.SIGKILL, absentees[1:]...)
	for _, index := range victims {
		f.moveReplicas(index)
		f.waitUntilVerified(index)
	}
	f.requireService()
	f.stopNodes(syscall.SIGKILL, absentees[0])
	f.requireService()
	f.stopNodes(syscall.SIGKILL, witnesses...)
	for _, index := range victims {
		f.switchMachine(index, false)
	}
	f.deleteSpareMachines(victims...)
	f.startNodes(slices.Concat(victims, absentees[1:])...)
	if minorityCount > 1 {
		f.recordOutage()
	}
	f.startNodes(absentees[0])
	f.recordOutage()
}
