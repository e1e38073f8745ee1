package diskio

import "os"

// CreateUnlinkedFile returns a private temporary file in directory, or in os.TempDir if that is
// empty. Closing the file, or the end of the process, frees its space.
func CreateUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "tierstore-spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
