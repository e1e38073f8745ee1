# A directory with large attributes could not be listed

- **Found by:** the client tester (a model).
- **Symptom:** A healthy cluster answered `ErrUnavailable`.
- **Cause:** An executor bounded its partial page by count only, and the reply exceeded the frame limit.
- **Fix:** Partial pages are bounded by bytes (`executor/list.go`), and the router ends a page at `maxPageSize`.
- **Tests:** "pages of large entries are short and miss no key" in `internal/metadata/router/list_test.go`.
- **Scripts:** `list_large_attributes`.
