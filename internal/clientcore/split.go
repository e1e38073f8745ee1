package clientcore

import "errors"

// SplitOnTooLarge calls commit for items. If that exceeds a limit of a transaction, it commits
// each half in order, down to one item. Only a node knows the full cost of a transaction.
func SplitOnTooLarge[Item any](items []Item, commit func([]Item) error) error {
	err := commit(items)
	half := len(items) / 2
	if half == 0 || !errors.Is(err, ErrTooLarge) || errors.Is(err, ErrUnknownOutcome) {
		return err
	}
	if err := SplitOnTooLarge(items[:half], commit); err != nil {
		return err
	}
	return SplitOnTooLarge(items[half:], commit)
}
