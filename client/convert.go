package client

import "unsafe"

// convert reinterprets a type of this package as the type of clientcore with the same name, or
// the reverse, also inside a pointer, slice or function. Go converts neither nested structs
// nor slices, and converting them by field would allocate on reads.
//
// The two types must have the same memory layout. TestConversionsKeepLayout checks every call.
func convert[To, From any](value From) To { return *(*To)(unsafe.Pointer(&value)) }

func convertResult[To, From any](value From, err error) (To, error) { return convert[To](value), err }
