package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"tierstore.example/tierstore/internal/base/object"
)

// An encrypted backup is an age file (https://age-encryption.org/v1) whose plaintext is a backup of any format.
const (
	encryptionMagic = "age-encryption.org/"
	// encryptedChunkSize is the unit that age authenticates.
	encryptedChunkSize = 64 << 10
)

// Encrypt calls write with a writer that encrypts to recipients, or with output if there are none.
// If write fails, the output lacks its final chunk, so that no decryption accepts it.
func Encrypt(output io.Writer, recipients []age.Recipient, write func(io.Writer) error) error {
	if len(recipients) == 0 {
		return write(output)
	}
	buffered := bufio.NewWriterSize(output, maxBufferedSize)
	encrypted, err := age.Encrypt(buffered, recipients...)
	if err != nil {
		return fmt.Errorf("encrypt to %d recipients: %w: %w", len(recipients), err, object.ErrInvalid)
	}
	if err := write(encrypted); err != nil {
		return err
	}
	if err := encrypted.Close(); err != nil {
		return err
	}
	return buffered.Flush()
}

// sourceReader remembers the error of its reader, because age does not tell that from damage.
type sourceReader struct {
	io.Reader
	err error
}

func (r *sourceReader) Read(buffer []byte) (count int, _ error) {
	count, r.err = r.Reader.Read(buffer)
	return count, r.err
}

// decryptingReader returns the plaintext of a backup. It seeks by decrypting again from the start.
type decryptingReader struct {
	source     sourceReader
	identities []age.Identity
	// start is the offset of the backup in source, or -1 if that cannot seek.
	start int64
	// plaintext is nil until the first read.
	plaintext   io.Reader
	isEncrypted bool
	offset      int64
}

// Decrypt returns a reader of the plaintext of input, which can seek if input can. It passes an input
// that is not encrypted through. Read fails with ErrPermission if none of identities is a recipient's.
func Decrypt(input io.Reader, identities []age.Identity) io.Reader {
	if len(identities) == 0 {
		return input
	}
	r := &decryptingReader{source: sourceReader{Reader: input}, identities: identities, start: -1}
	if seeker, isSeeker := input.(io.Seeker); isSeeker {
		if start, err := seeker.Seek(0, io.SeekCurrent); err == nil {
			r.start = start
		}
	}
	return r
}

func (r *decryptingReader) openPlaintext() error {
	buffered := bufio.NewReaderSize(&r.source, encryptedChunkSize)
	start, err := buffered.Peek(len(encryptionMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if r.isEncrypted = bytes.Equal(start, []byte(encryptionMagic)); !r.isEncrypted {
		r.plaintext = buffered
		return nil
	}
	r.plaintext, err = age.Decrypt(buffered, r.identities...)
	if _, isWrongKey := errors.AsType[*age.NoIdentityMatchError](err); isWrongKey {
		return fmt.Errorf("the backup is encrypted to none of the %d given identities, or its header is damaged: %w", len(r.identities), object.ErrPermission)
	}
	if err != nil {
		r.plaintext = nil
		return r.describeError("its header", err)
	}
	return nil
}

// describeError tells the failure to decrypt part from that of the source. A truncated chunk
// fails its authentication like a damaged one, so only the end of the source suggests truncation.
func (r *decryptingReader) describeError(part string, err error) error {
	switch {
	case errors.Is(r.source.err, io.EOF):
		return fmt.Errorf("the encrypted backup is truncated, or damaged at its end: cannot decrypt %s: %s: %w", part, err.Error(), object.ErrCorrupt)
	case r.source.err != nil:
		return r.source.err
	}
	return fmt.Errorf("the encrypted backup is damaged: cannot decrypt %s: %s: %w", part, err.Error(), object.ErrCorrupt)
}

// Read implements io.Reader.
func (r *decryptingReader) Read(buffer []byte) (int, error) {
	if r.plaintext == nil {
		if err := r.openPlaintext(); err != nil {
			return 0, err
		}
	}
	count, err := r.plaintext.Read(buffer)
	r.offset += int64(count)
	if r.isEncrypted && err != nil && !errors.Is(err, io.EOF) {
		err = r.describeError(fmt.Sprintf("what follows byte %d", r.offset), err)
	}
	return count, err
}

// Seek implements io.Seeker for an offset from the start, and for the current position.
func (r *decryptingReader) Seek(offset int64, whence int) (int64, error) {
	switch {
	case r.start >= 0 && whence == io.SeekCurrent && offset == 0:
		return r.offset, nil
	case r.start < 0 || whence != io.SeekStart:
		return 0, fmt.Errorf("seek an encrypted backup to offset %d with whence %d: %w", offset, whence, errors.ErrUnsupported)
	}
	if _, err := r.source.Reader.(io.Seeker).Seek(r.start, io.SeekStart); err != nil {
		return 0, err
	}
	r.plaintext, r.offset, r.source.err = nil, 0, nil
	return io.CopyN(io.Discard, r, offset)
}
