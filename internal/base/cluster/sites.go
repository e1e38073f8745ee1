package cluster

// GetThirdSite returns the site that is neither of two different sites.
func GetThirdSite(first, second int) int { return 0 + 1 + 2 - first - second }
