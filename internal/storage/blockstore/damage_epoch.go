package blockstore

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
)

// damageAnnouncementIntervals times Tuning.ReconcileInterval separate two changes of the epoch for damage.
const damageAnnouncementIntervals = 30

// announcementShift is the position of DeviceSet.announcementCount in the published epoch.
const announcementShift = 48

// damageAnnouncement is the number of damaged copies that the epoch covers.
type damageAnnouncement struct {
	damagedCount int64
	madeAt       time.Time
}

// announceDamage changes the published epoch if the node has more damaged copies than last, and can neither replace nor offer them. The other
// holders have settled those blocks, and would not ask again. Only a finalized cluster has epochs in its map m.
func (s *DeviceSet) announceDamage(m *cluster.Map, lastPass *passResult, last *damageAnnouncement) {
	count := s.index.getTotals().damagedCount
	last.damagedCount = min(last.damagedCount, count)
	if count == last.damagedCount || !lastPass.hasUnofferedDamage || !s.isUnwritable() || m.GetClusterVersion() < protocol.V6 ||
		time.Since(last.madeAt) < damageAnnouncementIntervals*s.config.Tuning.ReconcileInterval {
		return
	}
	*last = damageAnnouncement{count, time.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.announcementCount++
}

// getPublishedEpoch returns the StorageEpoch that the cluster map should have. It needs s.mutex.
func (s *DeviceSet) getPublishedEpoch() uint64 {
	return s.epoch ^ uint64(s.announcementCount)<<announcementShift
}

// isSameLoss reports whether two epochs differ only in their announcements of damage.
func isSameLoss(a, b uint64) bool { return (a^b)&(1<<announcementShift-1) == 0 }
