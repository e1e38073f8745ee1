package mount

import (
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/view"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// statWithTimes is stat with the times of a directory's entries. The kernel caches no
// attributes, so each stat call sends GETATTR, and a path lookup can do without them.
func (fs *attributeServer) statWithTimes(r *request, subject *target) (fstree.Entry, error) {
	if t, isView := subject.node.Tree.(*view.Transaction); isView {
		return subject.statInView(r, t)
	}
	const maxAttemptCount = 4
	found, err := subject.stat(r)
	for count := 1; err == nil && subject.node.Directory != nil && found.Tree != fstree.Tree(fs.transactions); count++ {
		previous := found
		var times []clientcore.DirectoryTimes
		// A pending file is looked for first, because it may commit during the request.
		pendingTime := getLastPendingCreation(fs.volume, found.GetAddress())
		times, err = fs.volume.Store.Client.GetDirectoryTimes(r.GetContext(), found.Key)
		if err != nil {
			break
		}
		// The times are those of a key, which a rename may have taken from the directory meanwhile.
		found, err = subject.stat(r)
		isSame := found.Key == previous.Key && found.Version == previous.Version && found.IsUnlinked == previous.IsUnlinked
		if isSame || count == maxAttemptCount {
			pendingTime = max(pendingTime, fs.nodes.ApplyTimes(subject.node, times[0], &found))
			if pendingTime > found.ChangeTime {
				found.ModifyTime, found.ChangeTime = pendingTime, pendingTime
			}
			break
		}
	}
	return found, err
}

// getLastPendingCreation returns the time at which the last uncommitted file in directory was created, or zero.
func getLastPendingCreation(v *volume.Volume, directory fstree.Address) (last int64) {
	for _, pending := range v.FindUncommittedFiles(directory) {
		if key, _ := pending.GetLocation(); object.GetParent(key) == directory.Key {
			last = max(last, pending.GetPublishedInfo().ChangeTime)
		}
	}
	return last
}
