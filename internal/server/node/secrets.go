package node

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
)

// secretState describes the secrets that the object server uses.
type secretState struct {
	// reloadMutex keeps an earlier content of the file from replacing a later one.
	reloadMutex sync.Mutex
	current     atomic.Pointer[secretVersion]
}

type secretVersion struct {
	fingerprints []string
	// signingSince is when this process began to sign with the first secret.
	signingSince time.Time
}

// recordSecrets reports whether secrets differ from the previous ones.
func (s *secretState) recordSecrets(secrets *security.Secrets) bool {
	previous, next := s.current.Load(), &secretVersion{fingerprints: secrets.GetFingerprints(), signingSince: time.Now()}
	if previous != nil && previous.fingerprints[0] == next.fingerprints[0] {
		next.signingSince = previous.signingSince
	}
	s.current.Store(next)
	return previous == nil || !slices.Equal(previous.fingerprints, next.fingerprints)
}

func (s *secretState) getStatus() admin.SecretStatus {
	current := s.current.Load()
	return admin.SecretStatus{Fingerprints: current.fingerprints, SigningSeconds: time.Since(current.signingSince).Seconds()}
}

// reloadSecrets reads the secret file again. On an error the previous secrets stay in use.
func (n *Node) reloadSecrets() {
	n.secrets.reloadMutex.Lock()
	defer n.secrets.reloadMutex.Unlock()
	secrets, err := security.LoadSecrets(n.config.SecretFile)
	if err == nil {
		err = checkPrivate(n.config.SecretFile)
	}
	if err == nil {
		err = n.server.SetSecrets(secrets.Keys)
	}
	if err != nil {
		n.logger.Error("keeping the previous secret", "error", err)
	} else if n.secrets.recordSecrets(secrets) {
		n.logger.Info("secrets replaced", "fingerprints", secrets.GetFingerprints())
		n.audit.Add(audit.Administration, audit.Record{Action: "replace secrets", Detail: fmt.Sprint("fingerprints ", secrets.GetFingerprints()), Result: "ok"})
	}
}
