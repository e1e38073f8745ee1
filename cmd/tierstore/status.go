package main

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/server/admin"
)

func newStatusCommand() *cobra.Command {
	var configPath string
	var printsJSON, listsAllNodes, servesPage, checksSafety bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether the cluster serves and would survive a site plus a node",
		Long:  "Exits with status 1 if the cluster is not serving.",
		Example: `  tierstore status --config deployment/admin.yaml
  tierstore status --json | jq .survives_site_plus_node
  until tierstore status --check >/dev/null; do sleep 1; done
  tierstore status --web`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := admin.FetchStatus(command.Context(), configPath, admin.StatusRequest{})
			switch {
			case err != nil:
				return err
			case servesPage:
				return serveStatusPage(command, configPath)
			case printsJSON:
				encoder := json.NewEncoder(command.OutOrStdout())
				encoder.SetIndent("", "  ")
				err = encoder.Encode(status)
			default:
				err = status.WriteText(command.OutOrStdout(), listsAllNodes)
			}
			if !status.IsServing {
				return errors.New("the cluster is not serving")
			} else if checksSafety && !status.SurvivesSitePlusNode {
				return errors.New("the cluster would not survive the loss of a site plus a node")
			}
			return err
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&listsAllNodes, "all", false, "list every node of a large cluster")
	command.Flags().BoolVar(&checksSafety, "check", false, "also fail if the cluster would not survive a site plus a node")
	command.Flags().BoolVar(&servesPage, "web", false, "serve the status page on loopback until interrupted, and print its URL")
	command.MarkFlagsMutuallyExclusive("json", "web")
	return command
}

// serveStatusPage saves installing a certificate in the browser. The random path
// keeps the page from other users of this machine.
func serveStatusPage(command *cobra.Command, configPath string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	path := "/" + rand.Text()
	page := admin.NewStatusPage(func(ctx context.Context, request admin.StatusRequest) (*admin.ClusterStatus, error) {
		return admin.FetchStatus(ctx, configPath, request)
	})
	server := &http.Server{ReadHeaderTimeout: 5 * time.Second, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.URL.Path), []byte(path)) != 1 {
			http.NotFound(writer, request)
			return
		}
		page.ServeHTTP(writer, request)
	})}
	defer context.AfterFunc(command.Context(), func() { server.Close() })()
	fmt.Fprintf(command.OutOrStdout(), "http://%s%s\n", listener.Addr(), path)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
