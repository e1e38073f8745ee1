//go:build rehearsal

package codec

import (
	"fmt"
	"log/slog"
	"reflect"
	"sync"

	"tierstore.example/tierstore/internal/base/protocol"
)

// loggedTypes holds the types of the messages that have arrived with the rehearsal field.
var loggedTypes sync.Map

// RehearsalField ends message with a field that the production binary rejects as trailing bytes.
func RehearsalField(c *Coder, message Message) {
	if !c.Includes(protocol.Newest) {
		return
	}
	const expected = "rehearsal"
	value := expected
	String(c, &value)
	if !c.decoding {
		return
	}
	if value != expected {
		c.Fail(fmt.Sprintf("rehearsal field is %q, expected %q", value, expected))
	}
	_, isLogged := loggedTypes.LoadOrStore(reflect.TypeOf(message), true)
	if !isLogged {
		slog.Info("decoded the rehearsal field", "message", reflect.TypeOf(message))
	}
}
