package faulttest

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/libc"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// PreloadApplication turns reads and puts of one key into libc calls under the preload library.
type PreloadApplication struct {
	mountPath   string
	calls       *libc.Calls
	descriptors sync.Map // key to int
}

// Execute is safe for concurrent use.
func (a *PreloadApplication) Execute(r ApplicationRequest, result *MountResult) error {
	var err error
	if r.Kind == kindPut {
		err = a.writeKey(r.Writes[0])
	} else {
		result.Reply.Reads = make([]item, 1)
		result.Reply.Reads[0], err = a.readKey(r.ReadKeys[0], r.Kind == kindDescriptorRead)
	}
	if err != nil {
		result.Message = err.Error()
		result.Errno, _ = errors.AsType[syscall.Errno](err)
	}
	return nil
}

func (a *PreloadApplication) writeKey(write item) error {
	const flags = syscall.O_WRONLY | syscall.O_CREAT | syscall.O_TRUNC
	descriptor, err := a.calls.Open(filepath.Join(a.mountPath, write.Key), flags, 0o666)
	if err != nil {
		return err
	}
	_, err = a.calls.Pwrite(descriptor, write.Data, 0)
	return cmp.Or(err, a.calls.Close(descriptor))
}

func (a *PreloadApplication) readKey(key string, keepsDescriptor bool) (_ item, err error) {
	kept, isKept := a.descriptors.Load(key)
	descriptor, _ := kept.(int)
	if !keepsDescriptor || !isKept {
		descriptor, err = a.calls.Open(filepath.Join(a.mountPath, key), syscall.O_RDONLY, 0)
		if err != nil {
			return newItem(key, nil, err)
		}
		_, isKept = a.descriptors.LoadOrStore(key, descriptor)
		if isKept {
			defer func() { _ = a.calls.Close(descriptor) }()
		}
	}
	buffer := make([]byte, 64<<10)
	count, err := a.calls.Pread(descriptor, buffer, 0)
	return newItem(key, buffer[:max(count, 0)], err)
}

// The applications go on reading shared memory while their mount is paused and another overwrites the key.
func TestPausedMountLeavesPreloadLibraryNothingStale(t *testing.T) {
	localclustertest.SkipWithoutFUSE(t)
	s := startScenario(t, cacheLeaseOptions["adjacent sites"])
	s.busyLoad.stop()
	environment := "LD_PRELOAD=" + localclustertest.BuildPreloadLibrary(t)
	var sessions []*session
	for site := range cluster.SiteCount {
		application, _ := startApplication(t, preloadRootVariable, s.cluster.GetMountPath(site), environment)
		driver := mountDriver{application: application}
		sessions = append(sessions, &session{driver, fmt.Sprint("preload-", site), site, s.getSiteNodes(site)})
	}
	s.offerHotReads(sessions...)
	for _, milliseconds := range []time.Duration{1, 2, 4, 6, 10, 20, 50, 120, 250} {
		for site := range sessions {
			time.Sleep(probeInterval / 2)
			s.startProbe(sessions[(site+1)%len(sessions)], sessions)
			pauseProcess(s.getPID(getMountName(site)), milliseconds*time.Millisecond)
		}
	}
	for _, application := range sessions {
		for _, kind := range []requestKind{kindDescriptorRead, kindPut} {
			isSuccess := func(r response) bool { return r.session == application && r.kind == kind && r.err == nil }
			if len(s.selectResponses(isSuccess)) == 0 {
				t.Errorf("%s completed no %v", application.name, kind)
			}
		}
	}
	s.waitForService()
	s.auditKeys()
}
