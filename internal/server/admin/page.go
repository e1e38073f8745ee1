package admin

import (
	"context"
	_ "embed" // For the template.
	"html/template"
	"net/http"

	"github.com/dustin/go-humanize"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"bytes": FormatBytes, "answer": formatAnswer, "seconds": formatSeconds, "count": humanize.Commaf,
}).Parse(pageSource))

// NewStatusPage returns the read-only status page, which needs no script and
// reloads itself. The caller authenticates requests.
func NewStatusPage(getStatus func(context.Context, StatusRequest) (*ClusterStatus, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var page struct {
			Status *ClusterStatus
			Error  error
		}
		page.Status, page.Error = getStatus(request.Context(), StatusRequest{SamplePrefixes: []string{"tierstore_client_reads_total"}, NeedsDiagnosis: true})
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'")
		header.Set("Cache-Control", "no-store")
		if page.Error != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = pageTemplate.Execute(writer, page) // It fails only if the browser has disconnected.
	})
}
