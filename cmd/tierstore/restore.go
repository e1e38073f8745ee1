package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/bench/target"
	"tierstore.example/tierstore/internal/frontend/backup"
	"tierstore.example/tierstore/internal/server/admin"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE...",
		Short: "Write the objects of a backup into the store",
		Long: `Write the objects of a backup into the store, with their attributes and new versions.
Several files are a full backup and the incremental ones after it, in order.
A restore is not atomic: start applications after it ends. Repeat an interrupted one with --overwrite,
which first verifies the whole backup. A pipe then passes through a temporary file in $TMPDIR.

With --to, an object that leaves a restricted directory loses the permissions that this directory denied.`,
		Example: `  tierstore restore --verify-only /backups/monday.tsb
  tierstore restore /backups/monday.tsb
  tierstore restore /backups/monday.tsb /backups/tuesday.tsb
  tierstore restore --list --prefix bookings/ /backups/monday.tsb
  tierstore restore --key bookings/B17 --to recovered/ /backups/monday.tsb
  tierstore restore --identity backup-key.txt /backups/monday.tsb.age
  zstd -dc bookings.tsb.zst | tierstore restore --overwrite -`,
		Args: cobra.MinimumNArgs(1),
	}
	var options backup.Options
	flags := command.Flags()
	flags.StringVar(&options.Selection.Prefix, "prefix", "", "select only the keys that start with this")
	flags.StringVar(&options.Selection.Prefix, "key", "", "select only this key")
	flags.StringVar(&options.Destination, "to", "", "key or directory that receives the selection")
	flags.StringArray("identity", nil, "decrypt with the age private keys in this file; may be repeated")
	isList := flags.Bool("list", false, "print each object's size, modification time and key; needs no cluster")
	flags.BoolVar(&options.MayOverwrite, "overwrite", false,
		"restore into a prefix that has objects; those not in the backup stay")
	isVerifyOnly := flags.Bool("verify-only", false, "check the backup's checksums; needs no cluster")
	command.MarkFlagsMutuallyExclusive("key", "prefix", "verify-only")
	command.MarkFlagsMutuallyExclusive("list", "verify-only", "to")
	command.MarkFlagsMutuallyExclusive("list", "overwrite")
	runRestore := attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		input, closeInput, err := openBackupChain(command, arguments)
		if err != nil {
			return err
		}
		defer closeInput()
		if err := restoreRevocations(command); err != nil {
			return err
		}
		summary, err := backup.Restore(command.Context(), store, input, options)
		return printBackupSummary(command, "restored", summary, err)
	}).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// An unset shell variable must not select the whole backup, or the original keys.
		for _, name := range []string{"key", "prefix", "to"} {
			if flags.Changed(name) && flags.Lookup(name).Value.String() == "" {
				return fmt.Errorf("--%s is empty: %w", name, clientcore.ErrInvalid)
			}
		}
		if err := checkDestinationKey(options.Destination); err != nil {
			return err
		}
		options.Selection.IsExact = flags.Changed("key")
		if *isList {
			return listBackup(command, arguments, options.Selection)
		}
		if !*isVerifyOnly {
			return runRestore(command, arguments)
		}
		summary, err := verifyBackup(command, arguments)
		return printBackupSummary(command, "verified", summary, err)
	}
	return command
}

// openBackupChain is openBackupInput for the plaintext of one backup, or for the full backup that several make together.
func openBackupChain(command *cobra.Command, paths []string) (_ io.Reader, closeChain func(), _ error) {
	identities, err := loadIdentities(command)
	if err != nil {
		return nil, nil, err
	}
	var inputs []io.Reader
	closeChain = func() {}
	for index, path := range paths {
		if path == "-" && slices.Contains(paths[:index], path) {
			closeChain()
			return nil, nil, fmt.Errorf("only one backup can come from standard input: %w", clientcore.ErrInvalid)
		}
		input, closeInput, err := openBackupInput(command, path)
		if err != nil {
			closeChain()
			return nil, nil, err
		}
		closeEarlier := closeChain
		inputs, closeChain = append(inputs, backup.Decrypt(input, identities)), func() { closeInput(); closeEarlier() }
	}
	if len(inputs) == 1 {
		return inputs[0], closeChain, nil
	}
	chain, closeInputs := backup.NewChainReader(inputs), closeChain
	return chain, func() { chain.Close(); closeInputs() }, nil
}

// openBackupInput is openInputFile for a reader that fails when the command's context ends,
// and that can seek if the file can.
func openBackupInput(command *cobra.Command, path string) (_ io.Reader, closeInput func(), _ error) {
	input, err := openInputFile(command, path)
	if err != nil {
		return nil, nil, err
	}
	// Unlike its wrapper, standard input may be able to seek.
	var source io.Reader = input
	if path == "-" {
		source = command.InOrStdin()
	}
	if file, isSeeker := source.(io.ReadSeeker); isSeeker {
		if _, err := file.Seek(0, io.SeekCurrent); err == nil {
			return cancelableFile{file, command.Context().Err}, func() { input.Close() }, nil
		}
	}
	pipe := newCancelableReader(command.Context(), source)
	return pipe, func() {
		pipe.Close()
		input.Close()
	}, nil
}

// restoreRevocations gives the cluster the revoked certificates that an administrator's credential lists.
// The cluster may have been bootstrapped again under the same authority, from node files that lack them.
func restoreRevocations(command *cobra.Command) error {
	configPath := command.Flag("config").Value.String()
	identity, err := target.LoadIdentity(configPath)
	if err != nil || !identity.GetCredential().Admin || len(identity.GetEmbeddedSerials()) == 0 {
		return err
	}
	return admin.SyncRevocations(command.Context(), configPath, identity)
}

func listBackup(command *cobra.Command, paths []string, selection backup.Selection) error {
	input, closeInput, err := openBackupChain(command, paths)
	if err != nil {
		return err
	}
	defer closeInput()
	output := bufio.NewWriter(newCancelableWriter(command.Context(), command.OutOrStdout()))
	_, err = backup.List(input, func(key string, info *object.Info) {
		if selection.Contains(key) {
			fmt.Fprintf(output, "%13d  %s  %s\n", info.Size, formatWallTime(info.ModifyTime), formatKey(key))
		}
	})
	return cmp.Or(err, output.Flush())
}

func verifyBackup(command *cobra.Command, paths []string) (backup.Summary, error) {
	input, closeInput, err := openBackupChain(command, paths)
	if err != nil {
		return backup.Summary{}, err
	}
	defer closeInput()
	return backup.Verify(input)
}
