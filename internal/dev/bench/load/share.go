package load

// MaxWeight bounds Role.Weight, which is also the number of consecutive operations that a generator sends.
const MaxWeight = 1000

// Role is what a generator does in every run that it takes part in.
type Role struct {
	// Site is the only site that the generator drives, or AllSites.
	Site int
	// Weight is its share of the site's operations, relative to the site's other generators.
	Weight int
	// Interface, unless empty, replaces the workload's.
	Interface string
}

// Share is the Weight numbers from Offset in each run of Total consecutive numbers.
type Share struct{ Offset, Weight, Total int64 }

// getNumber returns the share's number at position, counting from 0.
func (s Share) getNumber(position int64) int64 {
	return position/s.Weight*s.Total + s.Offset + position%s.Weight
}

func (s Share) getFraction() float64 { return float64(s.Weight) / float64(s.Total) }

// divideCount returns the share's part of count. The parts of all shares add up to count.
func (s Share) divideCount(count int) int {
	return int(int64(count)*(s.Offset+s.Weight)/s.Total - int64(count)*s.Offset/s.Total)
}
