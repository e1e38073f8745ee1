package readpass

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// kernelCaller is a thread that is in no system call, such as the worker of a loop device.
type kernelCaller struct{ *fakeCaller }

func (kernelCaller) GetReadOffset() (int64, error) { return 0, errors.ErrUnsupported }

func (kernelCaller) GetReadLength() (int64, error) { return 0, errors.ErrUnsupported }

func TestKernelThreadReadsOnAfterWriteInPlace(t *testing.T) {
	const size = 2 * MaxRequestSize
	d := openDescriptor(size)
	chooseVersion := func(start int64) error {
		read := Read{Range: Range{start, start + MaxRequestSize}, Caller: kernelCaller{&d.fakeCaller}, Locks: &d.fakeCaller}
		require.NoError(t, read.Begin(&d.Pass))
		version, err := read.Choose(d.current)
		if err == nil {
			read.Finish(Source{Version: version}, MaxRequestSize)
		}
		return err
	}
	require.NoError(t, chooseVersion(0))
	d.change(size, false)
	err := chooseVersion(MaxRequestSize)
	expectedfailure.Run(t, "A read of a loop device gets EIO", func(t require.TestingT) { require.NoError(t, err) })
}
