//go:build nextversion

package codec

import (
	"fmt"
	"log/slog"
	"reflect"
	"sync"

	"tierstore.example/tierstore/internal/base/protocol"
)

// loggedTypes holds the types of the messages that have arrived with the nextversion field.
var loggedTypes sync.Map

// NextVersionField ends message with a field that the production binary rejects as trailing bytes.
func NextVersionField(c *Coder, message Message) {
	if !c.Includes(protocol.Newest) {
		return
	}
	const expected = "nextversion"
	value := expected
	String(c, &value)
	if !c.decoding {
		return
	}
	if value != expected {
		c.Fail(fmt.Sprintf("nextversion field is %q, expected %q", value, expected))
	}
	_, isLogged := loggedTypes.LoadOrStore(reflect.TypeOf(message), true)
	if !isLogged {
		slog.Info("decoded the nextversion field", "message", reflect.TypeOf(message))
	}
}
