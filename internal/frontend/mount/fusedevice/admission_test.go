package fusedevice

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newQueuedServer returns a server with one reader, whose device is a socket that has a LOOKUP of each of names, each from
// another thread. The names that start with "first" can be postponed.
func newQueuedServer(t *testing.T, names []string, handler Handler) *Server {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(sockets[0])) })
	for index, name := range names {
		header := fuse.InHeader{Opcode: OpLookup, Unique: uint64(2 * (index + 1)), NodeId: 1}
		header.Pid = uint32(index + 1)
		message := slices.Concat(unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header)), []byte(name+"\x00"))
		_, err = unix.Write(sockets[0], message)
		require.NoError(t, err)
	}
	server, err := NewServer(os.NewFile(uintptr(sockets[1]), "device"), time.Hour, handler)
	require.NoError(t, err)
	server.processorCount = 1
	server.EnableAdmission(func(r *Request) bool { return strings.HasPrefix(getLookupName(r), "first") })
	return server
}

func getLookupName(r *Request) string {
	name, _ := CutName(GetPayload[fuse.InHeader](r))
	return name
}

func repeatName(count int) []string { return slices.Repeat([]string{"later"}, count) }

func TestBacklogPostponesTheFirstLookupsOfPaths(t *testing.T) {
	backlog, firstNames := repeatName(admissionBacklogLength-1), []string{"first 1", "first 2"}
	for name, testCase := range map[string]struct{ queued, expected []string }{
		"no backlog": {
			slices.Concat(firstNames, backlog), slices.Concat(firstNames, backlog),
		},
		"until the queue is empty": {
			slices.Concat(backlog, firstNames, repeatName(3)), slices.Concat(backlog, repeatName(3), firstNames),
		},
		"the queue is never empty": {
			slices.Concat(backlog, firstNames, repeatName(2*maxOvertakeCount+1)),
			slices.Concat(backlog, repeatName(maxOvertakeCount), firstNames[:1], repeatName(maxOvertakeCount), firstNames[1:], repeatName(1)),
		},
	} {
		var server *Server
		var served []string
		server = newQueuedServer(t, testCase.queued, func(r *Request) unix.Errno {
			served = append(served, getLookupName(r))
			if len(served) == len(testCase.queued) {
				server.Stop()
			}
			return unix.ENOENT
		})
		require.NoError(t, server.Serve())
		require.Equal(t, testCase.expected, served, name)
	}
}

func TestStopAnswersPostponedRequests(t *testing.T) {
	var server *Server
	var lastName string
	server = newQueuedServer(t, append(repeatName(admissionBacklogLength), "first", "stop"), func(r *Request) unix.Errno {
		lastName = getLookupName(r)
		if lastName == "stop" {
			server.Stop()
		}
		return unix.ENOENT
	})
	require.NoError(t, server.Serve())
	require.Equal(t, "first", lastName)
}

// The poller may be asleep when the reader that has postponed a request blocks in another.
func TestBlockedReaderIsReplacedWhileRequestsArePostponed(t *testing.T) {
	served := make(chan string, 1)
	server := newQueuedServer(t, []string{"first", "blocking"}, func(r *Request) unix.Errno {
		served <- getLookupName(r)
		return unix.ENOENT
	})
	request := newRequest(server)
	request.reader = &reader{buffer: new(transferBuffer), busyCount: admissionBacklogLength}
	require.True(t, server.receiveRequest(request))
	require.Equal(t, "blocking", getLookupName(request))
	request.GetContext()
	require.Equal(t, "first", <-served)
	server.finishCall(request)
	server.Stop()
	require.NoError(t, server.Serve())
}

func TestLookupAfterThatOfADirectoryIsInsideItsPath(t *testing.T) {
	queues, r := new(queueEstimator), newRequest(nil)
	r.InHeader = &fuse.InHeader{Opcode: OpLookup, NodeId: 1}
	r.Pid = 7
	for _, mode := range []uint32{unix.S_IFDIR, unix.S_IFREG} {
		r.output = r.output[:outputHeaderSize]
		AddOutput[fuse.EntryOut](r).Mode = mode
		queues.recordReply(r, 0, time.Second)
		require.Equal(t, mode == unix.S_IFDIR, queues.isInsidePath(r.Pid), "mode %o", mode)
		require.False(t, queues.isInsidePath(r.Pid+queueSlotCount))
	}
}
