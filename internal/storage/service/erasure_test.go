package service

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/maintenance"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const testEncodeAge = time.Minute

func enableErasureCoding(config *Config) {
	config.Tuning.Maintenance.ErasureCoding, config.Tuning.Maintenance.EncodeAge = true, testEncodeAge
}

func enableErasureCodingWithoutRepair(config *Config) {
	enableErasureCoding(config)
	disableReconciliation(config)
}

// putStoredObjects commits count objects of one block each, and returns their contents by key.
func (c *testCluster) putStoredObjects(prefix string, count, length int) map[string][]byte {
	contents := make(map[string][]byte)
	for index := range count {
		// A stripe holds its blocks in the order of their deadlines.
		c.metadata.AdvanceLogTime(time.Millisecond)
		key, block := fmt.Sprintf("%s%05d", prefix, index), c.writeBlock(c.nodes[0], length)
		contents[key] = block.data
		c.submit(object.Mutation{Kind: object.Put, Key: key, Value: block.value})
	}
	return contents
}

// putCodedObjects commits three objects in each of stripeCount stripes, and returns their contents by key.
func (c *testCluster) putCodedObjects(code stripe.Code, stripeCount int) map[string][]byte {
	c.t.Helper()
	const objectCount, length = 3, 70_001
	contents := make(map[string][]byte)
	for number := range stripeCount {
		data := c.generateBytes(objectCount * length)
		id, err := c.nodes[0].blocks.WriteStripe(c.t.Context(), code, slices.Clip(data), c.metadata.GetLogTime().Add(time.Minute))
		if err != nil {
			c.t.Fatalf("WriteStripe = %v", err)
		}
		for index := range int64(objectCount) {
			key := fmt.Sprintf("coded%d/%05d", number, index)
			contents[key] = data[index*length:][:length]
			c.submit(object.Mutation{Kind: object.Put, Key: key, Value: id.GetExtents(index*length, length)})
		}
	}
	return contents
}

// collectAllGarbage repeats the collection, because a late copy or a repair can store a block again after its deletion.
func (c *testCluster) collectAllGarbage() (result CheckResult) {
	c.t.Helper()
	c.waitUntil("no block is unreferenced", func() bool {
		result = c.collectAfterDeadlines()
		return result.UnreferencedBlocks == 0
	})
	return result
}

func (c *testCluster) countShardBytes() int64 {
	return c.sumStatus(c.nodes, func(status Status) int64 { return status.ShardBytes })
}

func (c *testCluster) listStripes(contents map[string][]byte) (ids []stripe.ID) {
	for key, data := range contents {
		if data == nil {
			continue
		}
		for _, extent := range c.getRecord(key).Value {
			if id, _ := stripe.SplitID(extent.Block); stripe.IsShard(extent.Block) && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func listShards(stripes []stripe.ID) (shards []testBlock) {
	for _, id := range stripes {
		for index := range id.GetCode().GetAll().Iterate() {
			shards = append(shards, testBlock{value: object.Value{{Block: id.GetShard(index)}}})
		}
	}
	return shards
}

func (c *testCluster) getShardTarget(id stripe.ID, site, position int) *testNode {
	return c.getTargets(id.GetShard(stripe.NewIndex(site, position)))[0]
}

func (c *testCluster) countRemoteShardBytes() int64 {
	return c.sumStatus(c.nodes, func(status Status) int64 { return status.RemoteShardBytes })
}

func TestOnlyColdLargeObjectsAreEncoded(t *testing.T) {
	c := startCluster(t, 3, enableErasureCodingWithoutRepair)
	contents := c.putStoredObjects("large", 8, 300<<10)
	maps.Copy(contents, c.putStoredObjects("small", 2, 64<<10))
	version := c.getRecord("large00000").Version
	if result := c.check(CheckRequest{Collect: true}); result.Stripes != 0 {
		t.Errorf("the check found %d stripes before encode_age, expected none", result.Stripes)
	}
	c.collectAllGarbage()
	result := c.collectAfterDeadlines()
	const codedBytes = 8 * 300 << 10
	if !result.IsHealthy() || result.CodedBytes != codedBytes || c.countShardBytes() != codedBytes*9/4 || result.Collection.EncodedBytes != 0 {
		t.Errorf("the check found %+v after %+v, expected %d coded bytes that take 2.25 times as much", result.CheckReport, result.Collection, codedBytes)
	}
	if actual := c.getRecord("large00000").Version; actual != version {
		t.Errorf("encoding changed the version from %d to %d", version, actual)
	}
	// A higher estimate would start a collection in every interval.
	expected := codedBytes + (result.DiskBytes-c.countShardBytes())/3
	if size := c.nodes[0].blocks.EstimateSize(t.Context(), c.sharedMap.Load()); size.ByteCount > expected || size.ByteCount < expected*98/100 {
		t.Errorf("EstimateSize = %d bytes, expected just below %d", size.ByteCount, expected)
	}
	for site := range cluster.SiteCount {
		c.checkObjects(c.getSiteNodes(site)[1], contents)
	}
}

func TestErasureCodingWaitsForTheUpgradeAndForEverySite(t *testing.T) {
	c := startCluster(t, 3, enableErasureCodingWithoutRepair)
	c.putStoredObjects("large", 1, 100<<10)
	current := c.sharedMap.Load()
	for expected, edit := range map[string]func(*cluster.Map){
		"run `tierstore cluster finalize`": func(m *cluster.Map) { m.ClusterVersion = protocol.V5 },
		"site 2 has 2":                     func(m *cluster.Map) { m.Nodes[8].State = cluster.NodeDown },
	} {
		m := *current
		m.Nodes = slices.Clone(m.Nodes)
		edit(&m)
		c.sharedMap.Store(&m)
		if result, problem := c.collectAfterDeadlines(), c.nodes[0].GetStatus().EncodingProblem; result.Stripes != 0 || !strings.Contains(problem, expected) {
			t.Errorf("the check found %d stripes and the status says %q, expected none and %q", result.Stripes, problem, expected)
		}
	}
}

// Erasure coding is off here, as after an operator has turned it off again.
func TestCodedObjectsSurviveEverySitePlusNode(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	contents := c.putCodedObjects(stripe.Narrow, 2)
	for site := range cluster.SiteCount {
		for _, node := range c.nodes {
			if node.site == site {
				continue
			}
			lost := append(slices.Clone(c.getSiteNodes(site)), node)
			countServedReads := func() int64 { return c.sumStatus(lost, func(status Status) int64 { return status.ServedReads }) }
			c.setState(cluster.NodeDown, lost...)
			before := countServedReads()
			for _, reader := range []*testNode{c.getSiteNodes(node.site)[int(node.id)%3], c.getSiteNodes(cluster.GetThirdSite(site, node.site))[0]} {
				c.checkObjects(reader, contents)
			}
			if count := countServedReads() - before; count != 0 {
				t.Errorf("site %d and node %d served %d reads while they were down, expected none", site, node.id, count)
			}
			c.setState(cluster.NodeUp, lost...)
		}
	}
}

func TestWideStripeIsRepairedInItsSiteAndSurvivesASitePlusTwoNodesInEachOther(t *testing.T) {
	c := startCluster(t, 15, enableErasureCodingWithoutRepair)
	contents := c.putCodedObjects(stripe.Wide, 1)
	id := c.listStripes(contents)[0]
	if actual, expected := c.countShardBytes(), int64(id.GetShardLength())*24*7/4; actual != expected {
		t.Errorf("the shards take %d bytes, expected %d", actual, expected)
	}
	shard := id.GetShard(stripe.NewIndex(1, 7))
	if err := c.nodes[0].blocks.DeleteBlocks(t.Context(), c.getShardTarget(id, 1, 7).id, []blockstore.BlockInfo{{ID: shard}}); err != nil {
		t.Fatal(err)
	}
	c.waitUntil("the shard is rebuilt", func() bool {
		holders := c.nodes[0].blocks.FindShardHolders(t.Context(), c.sharedMap.Load(), []stripe.ID{id}, true)
		return holders[0].GetAvailable() == stripe.Wide.GetAll()
	})
	if count := c.countRemoteShardBytes(); count != 0 {
		t.Errorf("the repair fetched %d bytes from other sites, expected none", count)
	}
	lost := append(slices.Clone(c.getSiteNodes(0)), c.getShardTarget(id, 1, 0), c.getShardTarget(id, 1, 1), c.getShardTarget(id, 2, 1), c.getShardTarget(id, 2, 5))
	c.crash(lost...)
	c.setState(cluster.NodeDown, lost...)
	c.checkObjects(c.getShardTarget(id, 1, 2), contents)
}

func TestRepairOfANodeSendsNothingOverTheWAN(t *testing.T) {
	c := startCluster(t, 4, enableErasureCoding)
	contents := c.putCodedObjects(stripe.Narrow, 3)
	stripes := c.listStripes(contents)
	wiped := c.getShardTarget(stripes[0], 1, 0)
	c.wipe(wiped)
	c.restart(wiped)
	c.waitUntilSettled(listShards(stripes))
	lost := c.getShardTarget(stripes[0], 2, 0)
	c.wipe(lost)
	c.setState(cluster.NodeOut, lost)
	c.waitUntilSettled(listShards(stripes))
	damaged, shard := c.getShardTarget(stripes[0], 0, 2), stripes[0].GetShard(stripe.NewIndex(0, 2))
	c.flipByte(damaged, findBlockFile(damaged, shard), 7)
	c.check(CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}})
	c.waitUntil("the damaged shard is rebuilt", c.isRedundancyFull)
	if result := c.check(CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}}); !result.IsHealthy() || c.countRemoteShardBytes() != 0 {
		t.Errorf("the repairs fetched %d bytes from other sites and left %+v, expected none and full redundancy",
			c.countRemoteShardBytes(), result.CheckReport)
	}
	c.crash(c.getSiteNodes(0)...)
	c.checkObjects(wiped, contents)
}

func TestWipedSiteIsRebuiltFromTheOtherRows(t *testing.T) {
	c := startCluster(t, 3, enableErasureCoding)
	contents := c.putCodedObjects(stripe.Narrow, 2)
	lost := append(slices.Clone(c.getSiteNodes(2)), c.nodes[1])
	c.wipe(lost...)
	c.setState(cluster.NodeOut, lost...)
	c.waitUntil("a holder reports the lack of redundancy", func() bool { return c.nodes[0].GetStatus().UnderReplicatedBlocks == 2 })
	if result := c.check(CheckRequest{}); result.UnderReplicatedBlocks != 2 || result.MissingBlocks != 0 {
		t.Errorf("the check found %+v, expected 2 under-replicated stripes", result.CheckReport)
	}
	c.restart(lost...)
	c.waitUntilSettled(listShards(c.listStripes(contents)))
	c.wipe(append(slices.Clone(c.getSiteNodes(1)), c.nodes[0])...)
	c.checkObjects(c.nodes[8], contents)
}

func TestDrainMovesShardsOrReplicatesWhatNoLongerFits(t *testing.T) {
	c := startCluster(t, 4, enableErasureCoding)
	contents := c.putCodedObjects(stripe.Narrow, 3)
	first, second := c.getSiteNodes(1)[3], c.getSiteNodes(1)[2]
	c.editMap(func(node *cluster.Node) { node.Draining = true }, first)
	c.waitUntilSettled(listShards(c.listStripes(contents)))
	if status := first.GetStatus(); status.BlockCount != 0 || c.countRemoteShardBytes() != 0 {
		t.Errorf("the drained node has %d blocks, and %d bytes crossed the WAN; expected none", status.BlockCount, c.countRemoteShardBytes())
	}
	c.editMap(func(node *cluster.Node) { node.Draining = true }, second)
	c.waitUntil("the nodes ask for a collection", func() bool { return c.nodes[0].blocks.EstimateSize(t.Context(), c.sharedMap.Load()).NeedsCollection })
	c.collectAfterDeadlines()
	if result := c.collectAfterDeadlines(); !result.IsHealthy() || result.Stripes != 0 {
		t.Errorf("with 2 nodes left in a site the check found %+v, expected only replicated blocks", result.CheckReport)
	}
	c.collectAllGarbage()
	c.waitUntil("the second node is empty", func() bool { return second.GetStatus().BlockCount == 0 })
	c.wipe(first, second)
	c.checkObjects(c.nodes[0], contents)
}

func TestStripesAreCompactedAndCollectedAsAWhole(t *testing.T) {
	c := startCluster(t, 3, enableErasureCodingWithoutRepair)
	contents := c.putCodedObjects(stripe.Narrow, 1)
	old, read := c.listStripes(contents), c.getRecord("coded0/00000").Value
	pin := maintenance.BlockPin{CreatedAt: c.metadata.GetLogTime()}
	if err := pin.Filter.AddRecords([]object.KeyedRecord{{Record: &object.Record{Value: read[:1]}}}); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"coded0/00000", "coded0/00001"} {
		c.submit(object.Mutation{Kind: object.Delete, Key: key})
		contents[key] = nil
	}
	for range 3 {
		c.submit(object.Mutation{Kind: object.Put, Key: maintenance.HoldPrefix + "backup", Attributes: pin.GetAttributes()})
		c.collectAfterDeadlines()
	}
	for _, shard := range listShards(old) {
		if len(c.findHolders(shard.getID())) != 1 {
			t.Errorf("shard %v is deleted although a hold names another of its stripe", shard.getID())
		}
	}
	c.submit(object.Mutation{Kind: object.Delete, Key: maintenance.HoldPrefix + "backup"})
	result := c.collectAllGarbage()
	if !result.IsHealthy() || result.CodedBytes != 70_001 || slices.Equal(c.listStripes(contents), old) {
		t.Errorf("the check found %+v, expected only a new stripe with the remaining object", result.CheckReport)
	}
	if result = c.collectAfterDeadlines(); result.Collection.CompactedBytes+result.Collection.EncodedBytes != 0 {
		t.Errorf("a further collection did %+v, expected no rewrite", result.Collection)
	}
	c.checkObjects(c.nodes[4], contents)
	if _, _, err := c.nodes[4].Read(t.Context(), "", read, 0, 100); !errors.Is(err, object.ErrExpired) {
		t.Errorf("Read of a collected stripe = %v, expected ErrExpired", err)
	}
}

func TestSharedBytesAreEncodedOnce(t *testing.T) {
	c := startCluster(t, 3, enableErasureCodingWithoutRepair)
	contents := c.putStoredObjects("source", 1, 400<<10)
	value, data := c.getRecord("source00000").Value, contents["source00000"]
	for number := range int64(5) {
		key := fmt.Sprint("copy", number)
		contents[key] = data[number*1000:]
		c.submit(object.Mutation{Kind: object.Put, Key: key, Value: value.Slice(number*1000, math.MaxInt32), ReusesBlocks: true})
	}
	if result := c.collectAllGarbage(); result.DiskBytes != 900<<10 {
		t.Errorf("6 objects that share 400 KiB take %d bytes, expected 900 KiB", result.DiskBytes)
	}
	c.checkObjects(c.nodes[4], contents)
}

func TestWritesDuringEncodingAreKept(t *testing.T) {
	c := startCluster(t, 3, enableErasureCodingWithoutRepair)
	contents := c.putStoredObjects("key", 3, 100<<10)
	var beforeRelayout aroundHook = func(run func()) error {
		c.metadata.aroundSubmit.Store(nil)
		c.submit(object.Mutation{Kind: object.Patch, Key: "key00000", Number: 5, Value: object.NewInlineValue([]byte("patch"))})
		c.submit(object.Mutation{Kind: object.Delete, Key: "key00001"})
		run()
		return nil
	}
	c.metadata.aroundSubmit.Store(&beforeRelayout)
	c.collectAfterDeadlines()
	copy(contents["key00000"][5:], "patch")
	contents["key00001"] = nil
	for range 3 {
		c.checkObjects(c.nodes[4], contents)
		c.collectAfterDeadlines()
	}
}

func TestUndecodableStripeIsReportedAndItsRemainderReplicated(t *testing.T) {
	c := startCluster(t, 3, enableErasureCodingWithoutRepair)
	contents := c.putCodedObjects(stripe.Narrow, 1)
	// The first object is in the first row of the data, and the last one in the second.
	_, first := stripe.SplitID(c.getRecord("coded0/00000").Value[0].Block)
	lostValue := c.getRecord("coded0/00002").Value
	lost := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.site == first.GetSite() })
	c.crash(lost...)
	if _, _, err := c.getSiteNodes(first.GetSite())[0].Read(t.Context(), "", lostValue, 0, 100); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("Read with two sites down = %v, expected ErrUnavailable", err)
	}
	c.wipe(lost...)
	c.restart(lost...)
	if result := c.check(CheckRequest{}); result.MissingBlocks != 2 {
		t.Errorf("the check found %+v, expected the 2 data shards of the lost row to be missing", result.CheckReport)
	}
	c.collectAfterDeadlines()
	c.wipe(c.getSiteNodes(first.GetSite())...)
	c.checkObjects(lost[0], map[string][]byte{"coded0/00000": contents["coded0/00000"]})
}

func TestShardThatMissedItsDeletionIsNoRisk(t *testing.T) {
	c := startCluster(t, 4, enableErasureCoding)
	contents := c.putCodedObjects(stripe.Narrow, 1)
	absent := c.getShardTarget(c.listStripes(contents)[0], 2, 0)
	c.crash(absent)
	c.setState(cluster.NodeDown, absent)
	for key := range contents {
		c.submit(object.Mutation{Kind: object.Delete, Key: key})
	}
	c.collectAfterDeadlines()
	c.restart(absent)
	c.waitUntil("redundancy is full, and a collection is requested", func() bool {
		return c.isRedundancyFull() && c.nodes[0].blocks.EstimateSize(t.Context(), c.sharedMap.Load()).NeedsCollection
	})
	if result := c.collectAllGarbage(); result.DiskBytes != 0 {
		t.Errorf("the check found %+v, expected no block", result.CheckReport)
	}
}

// With a later deadline in its name, no collection would ever delete the file.
func TestShardWithDamagedIDIsDiscarded(t *testing.T) {
	c := startCluster(t, 3, enableErasureCoding)
	contents := c.putCodedObjects(stripe.Narrow, 1)
	stripes := c.listStripes(contents)
	node, shard := c.getShardTarget(stripes[0], 1, 2), stripes[0].GetShard(stripe.NewIndex(1, 2))
	misnamed := shard
	misnamed.Deadline |= 1 << 62
	c.crash(node)
	path := findBlockFile(node, shard)
	require.NoError(t, node.fs.Rename(path, strings.Replace(path, shard.String(), misnamed.String(), 1)))
	c.restart(node)
	c.check(CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}})
	c.waitUntil("the misnamed file is deleted", func() bool { return len(c.findHolders(misnamed)) == 0 })
	c.waitUntilSettled(listShards(stripes))
}

// At each step of encoding, and of the collection of the replicas, the whole
// cluster loses power, and a site plus a node come back with empty disks.
func TestPowerLossAtEachStepOfEncoding(t *testing.T) {
	// Each step starts two sets of nodes. The run without the race detector covers all steps, and a sample executes the same concurrent code.
	stride := 1
	if info, isKnown := debug.ReadBuildInfo(); isKnown && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		stride = 17
	}
	runEachPowerLoss(t, stride, enableErasureCodingWithoutRepair, func(c *testCluster) (map[string][]byte, func()) {
		return c.putStoredObjects("large", 1, 70_001), func() {}
	})
}
