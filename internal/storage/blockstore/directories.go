package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
)

// loadWorkerCount subdirectories are listed at once. ext4 reads each one a block at a time.
const loadWorkerCount = 32

var errDamagedSubdirectory = errors.New("the subdirectory cannot be listed; repair the file system")

// subdirectoryState says which subdirectories are known to be durable.
type subdirectoryState struct {
	// isEnabled holds from cluster version 5, whose nodes can all read subdirectories.
	isEnabled atomic.Bool
	isSynced  [subdirectoryCount]atomic.Bool
	// isDamaged holds for a subdirectory that loadFiles could not list. Its copies count as lost, and its blocks get flat files.
	isDamaged [subdirectoryCount]atomic.Bool
}

// isSubdirectoryDamage reports whether err, from a path in a subdirectory, may concern only that subdirectory.
func isSubdirectoryDamage(err error) bool {
	return diskio.IsDamage(err) || errors.Is(err, syscall.ENOTDIR)
}

func (s *subdirectoryState) hasDamage() bool {
	for index := range s.isDamaged {
		if s.isDamaged[index].Load() {
			return true
		}
	}
	return false
}

// getParent returns the directory of the file of block.
func (d *Device) getParent(block localBlock) string {
	if block.hasFlag(flagFlat) {
		return d.directory
	}
	return d.getSubdirectoryPath(getSubdirectory(block.ID))
}

func (d *Device) getSubdirectoryPath(subdirectory int) string {
	return d.fs.PathJoin(d.directory, formatSubdirectory(subdirectory))
}

func (d *Device) getPath(block localBlock) string {
	return d.fs.PathJoin(d.getParent(block), formatFileName(block))
}

// createParent makes the directory of block durable. With isMissing, it was found deleted.
// It fails if the block directory's own parent is missing, as on a disk that was unmounted.
func (d *Device) createParent(block localBlock, isMissing bool) error {
	isSynced := &d.subdirectories.isSynced[getSubdirectory(block.ID)]
	if !isMissing && (block.hasFlag(flagFlat) || isSynced.Load()) {
		return nil
	}
	if !block.hasFlag(flagFlat) && d.subdirectories.isDamaged[getSubdirectory(block.ID)].Load() {
		return fmt.Errorf("%s: %w", d.getParent(block), errDamagedSubdirectory)
	}
	isSynced.Store(false)
	if _, err := d.fs.Stat(d.fs.PathDir(d.directory)); err != nil {
		return err
	}
	if err := d.checkIdentity(); err != nil {
		return err
	}
	_, rootErr := d.fs.Stat(d.directory)
	if rootErr != nil {
		for index := range d.subdirectories.isSynced {
			d.subdirectories.isSynced[index].Store(false)
		}
	}
	err := d.fs.MkdirAll(d.getParent(block), 0o700)
	if err == nil {
		err = errors.Join(diskio.SyncDirectory(d.fs, d.directory), diskio.SyncDirectory(d.fs, d.fs.PathDir(d.directory)))
	}
	isSynced.Store(err == nil && !block.hasFlag(flagFlat))
	return err
}

// loadFiles returns the sorted blocks of each group. The previous process may have died between a rename and its sync, so it syncs them too.
func (d *Device) loadFiles() ([][]localBlock, error) {
	defer d.stalls.StartOperation(loadStallTimeout)()
	if err := d.fs.MkdirAll(d.directory, 0o700); err != nil {
		return nil, err
	}
	var groups [subdirectoryCount][][]localBlock
	var flatBlocks [subdirectoryCount][]localBlock
	otherNames, err := d.listBlockFiles(d.directory, func(block localBlock) {
		block.flags = flagFlat
		flatBlocks[getSubdirectory(block.ID)] = append(flatBlocks[getSubdirectory(block.ID)], block)
	})
	if err != nil {
		return nil, err
	}
	// MkdirAll may have created an entry in two ancestors.
	parent := d.fs.PathDir(d.directory)
	err = errors.Join(diskio.SyncDirectory(d.fs, d.directory), diskio.SyncDirectory(d.fs, parent), diskio.SyncDirectory(d.fs, d.fs.PathDir(parent)))
	if err != nil {
		return nil, err
	}
	err = workerpool.ForEach(context.Background(), subdirectoryCount, loadWorkerCount, func(_ context.Context, subdirectory int) error {
		blocks, path := flatBlocks[subdirectory], d.getSubdirectoryPath(subdirectory)
		flatBlocks[subdirectory] = nil
		d.subdirectories.isSynced[subdirectory].Store(false)
		d.subdirectories.isDamaged[subdirectory].Store(false)
		if slices.Contains(otherNames, formatSubdirectory(subdirectory)) {
			_, err := d.listBlockFiles(path, func(block localBlock) {
				if getSubdirectory(block.ID) == subdirectory {
					blocks = append(blocks, block)
				}
			})
			if isSubdirectoryDamage(err) {
				d.subdirectories.isDamaged[subdirectory].Store(true)
			} else if err := cmp.Or(err, diskio.SyncDirectory(d.fs, path)); err != nil {
				return err
			}
			d.subdirectories.isSynced[subdirectory].Store(err == nil)
			d.subdirectories.isEnabled.Store(true)
		}
		groups[subdirectory] = d.groupBlocks(blocks)
		return nil
	})
	return slices.Concat(groups[:]...), err
}

// listBlockFiles visits the blocks in directory, removes its temporary files, and returns its other names.
func (d *Device) listBlockFiles(directory string, visit func(localBlock)) (otherNames []string, _ error) {
	names, err := d.fs.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		switch block, version, isBlock := parseFileName(name); {
		case isBlock && version != formatVersion:
			return nil, fmt.Errorf("file %q has block format %d, this build reads format %d: %w", name, version, formatVersion, object.ErrInvalid)
		case isBlock:
			visit(block)
		case strings.HasSuffix(name, temporarySuffix):
			_ = d.fs.Remove(d.fs.PathJoin(directory, name)) // A damaged inode cannot be unlinked.
		default:
			otherNames = append(otherNames, name)
		}
	}
	return otherNames, nil
}

// groupBlocks sorts into groups the files of one subdirectory, and the flat ones that belong in it.
func (d *Device) groupBlocks(blocks []localBlock) (sorted [][]localBlock) {
	var groups [cluster.GroupCount / subdirectoryCount][]localBlock
	for _, block := range blocks {
		group := &groups[getGroup(block.ID)/subdirectoryCount]
		*group = append(*group, block)
	}
	for _, group := range groups {
		if len(group) > 0 {
			sorted = append(sorted, d.selectFiles(group))
		}
	}
	return sorted
}

// selectFiles sorts blocks by ID. Of several files of a block it keeps the
// newest generation, then the longest, then the one in the subdirectory.
func (d *Device) selectFiles(blocks []localBlock) []localBlock {
	slices.SortFunc(blocks, func(a, b localBlock) int {
		if a.ID != b.ID {
			return compareIDs(a.ID, b.ID)
		}
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(b.Length, a.Length), cmp.Compare(a.flags, b.flags))
	})
	kept := blocks[:0]
	for _, block := range blocks {
		if len(kept) == 0 || kept[len(kept)-1].ID != block.ID {
			kept = append(kept, block)
		} else if block.hasFlag(flagFlat) && formatFileName(block) == formatFileName(kept[len(kept)-1]) {
			_ = d.fs.Remove(d.getPath(block)) // The next start tries again.
		}
	}
	return kept
}

// markMissingFiles marks the blocks of the groups with numbers as damaged if they have no file.
// With skipsFlat it assumes that the flat files exist, since one listing would cover all of them.
func (d *Device) markMissingFiles(numbers []uint64, skipsFlat bool) {
	// A device without blocks can stall too.
	finish := d.stalls.StartOperation(writeStallTimeout)
	_, _ = d.fs.Stat(d.directory)
	finish()
	var subdirectories [subdirectoryCount][]uint64
	for _, number := range numbers {
		subdirectories[number%subdirectoryCount] = append(subdirectories[number%subdirectoryCount], number)
	}
	listFlatNames := sync.OnceValue(func() []string { return d.listNames(d.directory, d.index.getTotals().flatCount) })
	for subdirectory, numbers := range subdirectories {
		listNames := sync.OnceValue(func() []string {
			return d.listNames(d.getSubdirectoryPath(subdirectory), d.index.getTotals().blockCount/subdirectoryCount)
		})
		for block := range d.index.iterateBlocks(numbers) {
			list := listNames
			if block.hasFlag(flagFlat) {
				list = listFlatNames
			}
			if block.isDamaged() || skipsFlat && block.hasFlag(flagFlat) {
				continue
			}
			// A listing can miss a name that is being replaced, so the read decides.
			if _, found := slices.BinarySearch(list(), formatFileName(block)); !found {
				d.verifyBlock(block.ID)
			}
		}
	}
}

// listNames returns the sorted names in directory, or none after an error.
func (d *Device) listNames(directory string, expectedCount int64) []string {
	finish := d.stalls.StartOperation(writeStallTimeout + time.Duration(expectedCount)*listTimeoutPerBlock)
	names, _ := d.fs.List(directory)
	finish()
	slices.Sort(names)
	return names
}
