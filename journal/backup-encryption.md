# Encrypted backups, and encryption at rest

An evaluation found a stored test string with `grep` in nine data files, and a backup was one plaintext stream.

## Backups

| Option | Result |
| --- | --- |
| Document `backup - \| age` | No code. It loses the atomic replacement of the file, a chain cannot be restored without named pipes, and a restore with `--overwrite` spools the plaintext to `$TMPDIR` |
| A format 4 with encrypted records | Could seek, but needs our own cryptography, and no other tool opens it |
| **An age file around any format** | Chosen. The header is the version, old backups are recognized by lacking it, and `age -d` is a way out without this program |

A restore with a selection or `--overwrite` reads its input twice. `age.DecryptReaderAt` seeks, but it reports a truncated file like a damaged one before
reading anything, and allocates a chunk for each call. The only seek is to the end of the backup's header, so the reader decrypts again from the start, as the chain reader merges again.

The first design missed that the spool of a piped restore would hold plaintext. It is now always encrypted to a key that is generated for it.

age gives one error for a damaged chunk and for a chunk that is cut short, and wraps the source's errors in the same way. The reader therefore remembers the source's last error.
An end of file suggests truncation, another error is passed on unchanged, and no error means damage.

Six runs on a 32-vCPU AMD EPYC machine, with nine nodes on it and 20 to 40 ms between sites. The file is in memory, and the key is post-quantum. Seconds, as median (range):

| Input | Step | Plain | Encrypted |
| --- | --- | --- | --- |
| One object of 2 bytes: 231 bytes, or 1,890 | Backup | 0.12 | 0.13 |
| | Verify | 0.022 | 0.025 |
| | Restore | 0.16 | 0.16 |
| 100,000 objects of 256 bytes: 37 MB | Backup | 0.70 (0.64-0.74) | 0.69 (0.60-0.77) |
| | Verify | 0.39 (0.33-0.48) | 0.39 (0.37-0.48) |
| | Restore | 2.4 (2.2-2.5) | 2.4 (2.3-3.1) |
| One object of 1 GiB, 0.025% larger | Backup | 1.6 (1.3-5.3) | 2.0 (1.9-3.1) |
| | Verify | 0.33 (0.30-0.38) | 1.07 (0.83-1.12) |
| | Restore | 2.4 (2.3-3.1) | 2.4 (2.3-8.7) |

The worst figures are all from the first run. The cipher costs about 0.65 CPU s for each GiB, on one core, so it limits a stream to about 1.5 GiB/s.
Encrypting in a second goroutine could win back the 0.4 s of a large backup. It was not tried, since 500 MiB/s is above most backup targets.

## Disks

Native encryption would wrap `vfs.FS`. A wrong key would look like a damaged log on all nine voters at once, the log is truncated and rewritten at the same offsets, and direct I/O needs alignment.
It protects against the same theft as dm-crypt, so the guide was written instead. Its list of directories comes from a search for every call that creates a file.
The guess that a mount has spool and write-behind directories was wrong: both are in memory. The kernel of the test machine has no device mapper, so no `cryptsetup` command was run.
