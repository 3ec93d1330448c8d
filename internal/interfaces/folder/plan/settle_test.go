package plan

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFileWithAWriterIsReadOnlyIfItIsNoStalledSave(t *testing.T) {
	now := time.Unix(1_800_000_000, 1)
	for name, test := range map[string]struct {
		size     int64
		age      time.Duration
		expected bool
	}{
		"truncated":          {99, time.Minute, false},
		"truncated long ago": {99, time.Hour, false},
		"same size just now": {100, time.Second, false},
		"same size":          {100, time.Minute, false},
		"same size long ago": {100, time.Hour, true},
		"grown":              {101, time.Minute, false},
		"grown long ago":     {101, time.Hour, true},
	} {
		signature := localfs.StatSignature{Size: test.size, ModTime: 1, ChangeTime: now.Add(-test.age).UnixNano()}
		testutil.RequireIdentical(t, name, test.expected, allowsWriter(now, signature, localfs.StatSignature{Size: 100}))
	}
	renamed := localfs.StatSignature{Size: 100, ChangeTime: now.Add(-time.Minute).UnixNano()}
	testutil.RequireIdentical(t, "renamed", true, allowsWriter(now, renamed, localfs.StatSignature{Size: 100}))
}

func TestTimeZoneShiftOfAFATDiskIsNoNewModTime(t *testing.T) {
	now, recordedTime := time.Unix(1_800_000_000, 0), time.Unix(1_700_000_000, 0)
	for name, test := range map[string]struct {
		inode    uint64
		shift    time.Duration
		expected bool
	}{
		"an hour on FAT":       {0, time.Hour, false},
		"Nepal's zone on FAT":  {0, -(5*time.Hour + 45*time.Minute), false},
		"rounding on FAT":      {0, time.Second, false},
		"a correction on FAT":  {0, 7 * time.Minute, true},
		"a year on FAT":        {0, 365 * 24 * time.Hour, true},
		"an hour with a ctime": {1, time.Hour, true},
	} {
		recorded := localfs.StatSignature{ModTime: recordedTime.UnixNano(), ChangeTime: 1, Inode: test.inode}
		actual := recorded
		actual.ModTime += int64(test.shift)
		testutil.RequireIdentical(t, name, test.expected, isModTimeChange(now, recorded, actual))
	}
}

func TestGrowingFileIsReadLessOftenTheLargerItIs(t *testing.T) {
	now := time.Unix(1_800_000_000, 1)
	for name, test := range map[string]struct {
		size, growth        int64
		growthAge, expected time.Duration
	}{
		"small log":               {1e6, 1, time.Second, 0},
		"recording":               {2e9, 1, time.Second, 10 * time.Second},
		"very large recording":    {1e12, 1, time.Second, time.Minute},
		"recording after a while": {2e9, 1, time.Hour, 0},
		"changed in place":        {2e9, 0, time.Second, 0},
	} {
		synced := localfs.StatSignature{Size: test.size}
		signature := localfs.StatSignature{Size: test.size + test.growth, ChangeTime: now.UnixNano()}
		testutil.RequireIdentical(t, name, test.expected, getGrowthDelay(now, now.Add(-test.growthAge), signature, synced))
	}
}

func TestLargeFileThatKeepsChangingInPlaceIsReadLessOften(t *testing.T) {
	now := time.Unix(1_800_000_000, 1)
	for name, test := range map[string]struct {
		size                int64
		isEdit              bool
		recordAge, expected time.Duration
	}{
		"small file":    {1e6, true, time.Second, 0},
		"first edit":    {2e8, false, time.Second, 0},
		"repeated edit": {2e8, true, 5 * time.Second, 15 * time.Second},
		"very large":    {1e12, true, 5 * time.Second, 55 * time.Second},
		"after a pause": {2e8, true, time.Minute, 0},
	} {
		record := &state.Record{StatSignature: localfs.StatSignature{Size: test.size, ChangeTime: now.Add(-test.recordAge).UnixNano()}}
		if test.isEdit {
			record.Ancestry.Base[0] = 1
		}
		testutil.RequireIdentical(t, name, test.expected, getRepeatDelay(now, localfs.StatSignature{Size: test.size, ModTime: 1}, record))
	}
}

func TestOnlyAnIsolatedEditIsPublishedEarly(t *testing.T) {
	now, root := time.Unix(1_800_000_000, 1), &Node{}
	editDelay := saverule.EditDelay
	if !localfs.DetectsWriters {
		editDelay = saverule.MinDelay
	}
	for name, test := range map[string]struct {
		change   func(*Node)
		expected time.Duration
	}{
		"edit":                    {func(*Node) {}, editDelay},
		"save by rename":          {func(node *Node) { node.Local.Inode++ }, editDelay},
		"a few bytes removed":     {func(node *Node) { node.Local.Size -= 10 }, editDelay},
		"first half of a rewrite": {func(node *Node) { node.Local.Size /= 2 }, saverule.MinDelay},
		"truncated":               {func(node *Node) { node.Local.Size = 0 }, saverule.MediumDelay},
		"second step":             {func(node *Node) { node.IsRewritten = true }, saverule.MinDelay},
		"just published":          {func(node *Node) { node.Synced.StatSignature.ChangeTime = now.Add(-saverule.MinDelay).UnixNano() }, saverule.MinDelay},
		"renamed":                 {func(node *Node) { node.Local.Name = "backup" }, saverule.MinDelay},
		"new file":                {func(node *Node) { node.Synced = nil }, saverule.MinDelay},
		"database with a log":     {func(node *Node) { node.Local.Signature = 1 }, saverule.MinDelay},
		"bundle":                  {func(node *Node) { node.Local.Kind = localfs.KindUnit }, saverule.MinDelay},
	} {
		signature := localfs.StatSignature{Kind: localfs.KindFile, Size: 1000, Inode: 1, ChangeTime: now.Add(-time.Minute).UnixNano()}
		node := &Node{Synced: &state.Record{Name: "cut", StatSignature: signature}, SyncedParent: root}
		signature.ChangeTime = now.UnixNano()
		node.Local = &Local{Location: Location{Parent: root, Name: "cut"}, Info: localfs.Info{StatSignature: signature}}
		test.change(node)
		testutil.RequireIdentical(t, name, test.expected, getPublicationDelay(now, node))
	}
}
