package admin

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/rpc/security"
)

// SyncRevocations makes the cluster revoke the certificates that the file of identity lists, and
// identity refuse those that the cluster has revoked. configPath is an administrator's configuration.
func SyncRevocations(ctx context.Context, configPath string, identity *security.Identity) error {
	client, err := Connect(ctx, configPath)
	if err != nil {
		return fmt.Errorf("exchange the revoked certificates: %w", err)
	}
	defer client.Close()
	serials, err := Revoke.Call(ctx, client, identity.GetEmbeddedSerials())
	if err != nil {
		return fmt.Errorf("exchange the revoked certificates: %w", err)
	}
	identity.SetRevokedSerials(serials)
	return nil
}
