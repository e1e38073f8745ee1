package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// fileCount is the number of files that share a category's size limit.
const fileCount = 4

// rotatingFile appends to path, and keeps the older lines in path.1 and so on.
type rotatingFile struct {
	path    string
	maxSize int64
}

// appendLines writes all of lines or none. It opens the file each time, so that a collector may move or delete it.
func (f *rotatingFile) appendLines(lines []byte, needsSync bool) error {
	if info, err := os.Stat(f.path); err == nil && info.Size()+int64(len(lines)) >= f.maxSize/fileCount {
		if err := f.rotateFiles(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// A crash may have left a part of a line.
	last := []byte{'\n'}
	if info.Size() > 0 {
		_, err = file.ReadAt(last, info.Size()-1)
	}
	if err != nil || last[0] != '\n' {
		lines = append([]byte{'\n'}, lines...)
	}
	if _, err = file.Write(lines); err == nil && needsSync {
		err = cmp.Or(file.Sync(), syncDirectory(filepath.Dir(f.path)))
	}
	if err != nil {
		return errors.Join(err, file.Truncate(info.Size()))
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}

func (f *rotatingFile) rotateFiles() error {
	for index := fileCount - 1; index > 0; index-- {
		source := f.path
		if index > 1 {
			source = fmt.Sprint(f.path, ".", index-1)
		}
		if err := os.Rename(source, fmt.Sprint(f.path, ".", index)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
