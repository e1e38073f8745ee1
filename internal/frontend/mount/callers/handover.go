package callers

import "tierstore.example/tierstore/internal/base/codec"

// Code implements codec.Message, as part of the mount's handover format.
func (d *Descriptor) Code(c *codec.Coder) {
	number := uint32(d.number)
	codec.Each(c, codec.Uint, &d.processID, &number)
	codec.Each(c, codec.Uint, &d.mountID, &d.inode)
	d.number = int32(number)
}
