package maintenance

// garbageEstimate compares the bytes of all blocks with the sizes of the objects, which count holes and every copy of a shared extent.
type garbageEstimate struct {
	// excessBytes is the amount by which those sizes are known to exceed the referenced bytes of the blocks.
	excessBytes int64
}

// exceedsTolerance reports whether the garbage exceeds wastedBytes by garbagePercent of the live bytes.
func (g *garbageEstimate) exceedsTolerance(objectBytes, blockBytes, wastedBytes int64) bool {
	// Garbage is never negative. This also offsets the copies that blockBytes lacks while a site is out.
	g.excessBytes = max(g.excessBytes, objectBytes-blockBytes)
	liveBytes := objectBytes - g.excessBytes
	return blockBytes-liveBytes > wastedBytes+max(liveBytes, 0)*garbagePercent/100
}

// recordCollection follows a collection that found usedBytes referenced, and at whose start the objects had objectBytes.
func (g *garbageEstimate) recordCollection(objectBytes, usedBytes int64) {
	g.excessBytes = max(0, objectBytes-usedBytes)
}
