package codec

// Func adapts a function to Message.
type Func func(*Coder)

// Code implements Message.
func (f Func) Code(c *Coder) { f(c) }

// Graph codes objects that refer to each other, cycles included.
type Graph struct {
	*Coder
	// An object's ID is 1 + its index in the order of first references.
	ids     map[any]uint64
	objects []any
}

// NewGraph returns a graph without objects.
func NewGraph(c *Coder) *Graph { return &Graph{Coder: c, ids: make(map[any]uint64)} }

// Reference codes a pointer, which may be nil. It calls codeFields at an object's first reference.
func Reference[T any](g *Graph, pointer **T, codeFields func(*T)) {
	if !g.decoding {
		id := g.ids[*pointer]
		isFirst := id == 0 && *pointer != nil
		if isFirst {
			id = uint64(len(g.ids) + 1)
			g.ids[*pointer] = id
		}
		Uint(g.Coder, &id)
		if isFirst {
			codeFields(*pointer)
		}
		return
	}
	switch id, count := g.readUvarint(), uint64(len(g.objects)); {
	case id == 0:
		*pointer = nil
	case id == count+1:
		*pointer = new(T)
		g.objects = append(g.objects, *pointer)
		codeFields(*pointer)
	case id > count:
		g.Fail("reference to an unknown object")
	default:
		*pointer, _ = g.objects[id-1].(*T)
		if *pointer == nil {
			g.Fail("reference to an object of another type")
		}
	}
}

// Map codes the entries of a map in any order. Decoding adds them to the existing ones.
func Map[M ~map[K]V, K comparable, V any](c *Coder, entries *M, codeEntry func(*K, *V)) {
	count := uint64(len(*entries))
	Uint(c, &count)
	var key, zeroKey K
	var value, zeroValue V
	if !c.decoding {
		for key, value = range *entries {
			codeEntry(&key, &value)
		}
		return
	}
	if len(*entries) == 0 && count > 0 {
		*entries = make(M, min(count, uint64(len(c.buffer))))
	}
	for ; count > 0 && c.err == nil; count-- {
		key, value = zeroKey, zeroValue
		codeEntry(&key, &value)
		(*entries)[key] = value
	}
}

// Each codes several fields of one type.
func Each[T any](c *Coder, codeField func(*Coder, *T), fields ...*T) {
	for _, field := range fields {
		codeField(c, field)
	}
}

// Atomic codes fields of one of the types of sync/atomic.
func Atomic[T any, A interface {
	Load() T
	Store(T)
}](c *Coder, codeValue func(*Coder, *T), fields ...A) {
	for _, field := range fields {
		value := field.Load()
		codeValue(c, &value)
		if c.decoding {
			field.Store(value)
		}
	}
}
