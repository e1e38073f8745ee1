package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/clientcore"
)

// readKeyLines returns the lines of a file of age keys, without comments, a byte-order mark and surrounding space.
func readKeyLines(path string) (lines []string, _ error) {
	// The error of ReadFile would print the key.
	if strings.HasPrefix(path, "AGE-SECRET-KEY-") {
		return nil, fmt.Errorf("the value is a private key, expected the path of a file: %w", clientcore.ErrInvalid)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(bytes.TrimPrefix(content, []byte("\ufeff")))) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s has no key: %w", path, clientcore.ErrInvalid)
	}
	return lines, nil
}

// parseRecipient omits text from its error, because that may be a private key.
func parseRecipient(text string) (recipient age.Recipient, err error) {
	if strings.HasPrefix(text, "age1pq1") {
		recipient, err = age.ParseHybridRecipient(text)
	} else {
		recipient, err = age.ParseX25519Recipient(text) //nolint:staticcheck // Older releases of age-keygen make only such keys.
	}
	if err != nil {
		return nil, fmt.Errorf("expected a public key that starts with age1, as `age-keygen -y` prints it; the text has %d bytes: %w", len(text), clientcore.ErrInvalid)
	}
	return recipient, nil
}

// loadRecipients parses the public keys that are given directly and those in the files at paths.
func loadRecipients(publicKeys, paths []string) (recipients []age.Recipient, _ error) {
	addRecipients := func(origin string, texts []string) error {
		for index, text := range texts {
			recipient, err := parseRecipient(text)
			if err != nil {
				return fmt.Errorf("key %d of %s: %w", index+1, origin, err)
			}
			recipients = append(recipients, recipient)
		}
		return nil
	}
	for _, path := range paths {
		lines, err := readKeyLines(path)
		if err != nil {
			return nil, fmt.Errorf("--recipients-file: %w", err)
		}
		if err := addRecipients(path, lines); err != nil {
			return nil, err
		}
	}
	err := addRecipients("--recipient", publicKeys)
	return recipients, err
}

// loadIdentities reads the private keys in the files of the flag --identity.
func loadIdentities(command *cobra.Command) (identities []age.Identity, _ error) {
	paths, err := command.Flags().GetStringArray("identity")
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 && command.Flags().Changed("identity") {
		return nil, fmt.Errorf("--identity is empty: %w", clientcore.ErrInvalid)
	}
	for _, path := range paths {
		lines, err := readKeyLines(path)
		if err != nil {
			return nil, fmt.Errorf("--identity: %w", err)
		}
		parsed, err := age.ParseIdentities(strings.NewReader(strings.Join(lines, "\n")))
		if err != nil {
			return nil, fmt.Errorf("--identity %s has a key that is not a valid AGE-SECRET-KEY, as `age-keygen` writes it: %w", path, clientcore.ErrInvalid)
		}
		identities = append(identities, parsed...)
	}
	return identities, nil
}
