package mount

import (
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

// directNames implements direct.Names.
type directNames struct{ names *nameServer }

func (n directNames) GetKnownLocation(r *request, parentID uint64, path string) (kernelcache.Location, error) {
	return n.names.getKnownLocation(r, parentID, path)
}

func (n directNames) UpdateLocation(r *request, at *kernelcache.Location) (isChanged bool, _ error) {
	return n.names.updateLocation(r, at)
}

func (n directNames) CheckName(r *request, at *kernelcache.Location, access uint32) error {
	return n.names.checkName(r, at, access)
}

func (n directNames) AddEntry(r *request, at *kernelcache.Location, found *fstree.Entry) {
	n.names.addEntry(r, at, found)
}

func (n directNames) IsSpecial(path, name string) bool {
	return strings.HasPrefix(name, aliasPrefix) || n.names.isReserved(n.names.volume, path)
}

func (directNames) GetNewAttributes(r *request, directory *fstree.Entry, mode uint32) clientcore.Attributes {
	return getNewAttributes(r, &kernelcache.Location{Directory: *directory}, mode)
}

func (directNames) IsProtectedFromCreate(userID uint32, directory, child *fstree.Entry) bool {
	return isProtectedFromCreate(userID, directory, child)
}

func (n directNames) GetListedNames(r *request, page *fstree.Listing, after string) ([]string, error) {
	names, fileNames := make([]string, len(page.Entries)), make(map[string]bool)
	for index := range page.Entries {
		child := &page.Entries[index]
		relativeKey := child.Key[len(page.Key):]
		name, isDirectory := strings.CutSuffix(relativeKey, "/")
		isHidden := isDirectory && fileNames[name]
		if isDirectory && name != "" && name <= after {
			// A file of this name belongs to an earlier page.
			file, err := n.names.volume.Store.Fetch(r, page.Key+name)
			if err != nil {
				return nil, err
			}
			isHidden = file.Exists()
		}
		fileNames[name] = !isDirectory
		if isHidden {
			n.names.hiddenDirectories.Set(child.Key, child.FileID)
		}
		if isHidden || !n.names.isUsableName(n.names.volume, page.Key, name) {
			name = formatAlias(relativeKey)
		}
		if child.Key != clientcore.ReservedPrefix {
			names[index] = name
		}
	}
	return names, nil
}

func (fs *fileSystem) serveDirect(r *request) error {
	if r.Opcode == fusedevice.OpStatfs {
		return fs.attributes.getStatistics(r)
	}
	if err := fs.drainBeforeDirectCall(r); err != nil {
		return err
	}
	return fs.direct.Serve(r)
}
