package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	ampleCapacityBytes = 10e9
	purgedClipSize     = 20 * mebibyte
	// settleDuration lets the work that follows an event end, before its cost is read.
	settleDuration = 3 * time.Second
)

// newFrameGenerator returns the paths and the distinct contents of small files.
func newFrameGenerator() func(index int) (path, content string) {
	salt := rand.Text()
	return func(index int) (path, content string) {
		return fmt.Sprintf("%s/%d/%d", payloadName, index/1000, index), fmt.Sprintf("%s%174d", salt, index)
	}
}

// measurePoolBacklog has three hosts that take all files, and a fourth that has room for none.
func measurePoolBacklog(ctx context.Context, t *Trial) error {
	t.options.Cluster.Settings = append(slices.Clip(t.options.Cluster.Settings), `purge_delay = "1s"`)
	m, err := t.startPool(ctx, poolLayout{[]int64{1, 1, 1, 1}, 4})
	if err != nil {
		return err
	}
	fileCount, generate := t.ScaleCount(1_000_000, 100), newFrameGenerator()
	if err := cmp.Or(m.reader.Stop(), putGeneratedTree(ctx, m.writer, projectName, fileCount, generate), m.waitForVersions(ctx, fileCount)); err != nil {
		return err
	}
	holders := m.hosts[:poolCopyCount]
	t.StartProfiles(ctx, m.writer, holders[0], m.hosts[poolCopyCount])
	placed, err := t.measureCost(listProcessIDs(holders), func() (time.Duration, error) {
		err := launcher.RunParallel(ctx, holders, func(ctx context.Context, host *launcher.Peer) error {
			_, err := host.Client().JoinPool(ctx, apitype.PoolJoinRequest{CapacityBytes: ampleCapacityBytes})
			return err
		})
		return 0, cmp.Or(err, m.waitForCopyCount(ctx, poolCopyCount*fileCount))
	})
	if err := cmp.Or(err, m.waitUntilHealthy(ctx, m.writer, time.Second)); err != nil {
		return err
	}
	t.RecordValue(Metric{"T43", "Placing a backlog", "files/s", "5000", ""}, float64(fileCount)/placed.seconds)
	t.RecordValue(Metric{"T43", "Placing a backlog: a holder's CPU time for a file", "µs", "", ""}, 1e6*placed.cpuSeconds/float64(poolCopyCount*fileCount))
	if err := cmp.Or(m.recordPeakMemory(t, "T43"), m.recordRestart(ctx, t), m.recordClipPurge(ctx, t)); err != nil {
		return err
	}
	return m.verifyFrames(ctx, holders[0], projectName, fileCount, generate)
}

// waitForVersions waits until each host has counted versionCount versions itself.
func (m *poolMesh) waitForVersions(ctx context.Context, versionCount int) error {
	return launcher.RunParallel(ctx, m.hosts, func(ctx context.Context, host *launcher.Peer) error {
		return timing.PollUntil(ctx, time.Second, 5*time.Second, func() bool {
			health, err := host.Client().GetHealth(ctx, apitype.HealthRequest{})
			return err == nil && health.Projects[0].VersionCount == int64(versionCount) && health.Projects[0].AnsweredBy == host.Name
		})
	})
}

// waitForCopyCount polls the hosts' summaries, because health would read every open row.
func (m *poolMesh) waitForCopyCount(ctx context.Context, expected int) error {
	return timing.PollUntil(ctx, 500*time.Millisecond, 500*time.Millisecond, func() bool {
		status, _ := m.hosts[0].Client().GetPoolStatus(ctx)
		var actual int64
		for _, host := range status.Hosts {
			actual += host.VersionCount
		}
		return actual >= int64(expected)
	})
}

func (m *poolMesh) recordPeakMemory(t *Trial, target string) (err error) {
	var peakBytes int64
	for _, host := range m.hosts {
		usage, usageErr := launcher.ReadProcessUsage(host.ProcessID(), false)
		peakBytes, err = max(peakBytes, usage.MaxRSSBytes), cmp.Or(err, usageErr)
	}
	t.RecordValue(Metric{target, "Peak RSS of a host", "MiB", "512 MiB", ""}, float64(peakBytes)/mebibyte)
	return err
}

// waitUntilIdle waits for the compactions that follow a backlog.
func (m *poolMesh) waitUntilIdle(ctx context.Context, t *Trial) error {
	const maxIdleShare = 0.03
	for {
		used, err := t.measureCost(listProcessIDs(m.hosts), func() (time.Duration, error) { return 0, timing.Sleep(ctx, settleDuration) })
		if err != nil || used.cpuSeconds < maxIdleShare*used.seconds*float64(len(m.hosts)) {
			return err
		}
	}
}

func (m *poolMesh) recordClipPurge(ctx context.Context, t *Trial) error {
	const clipName = "clip.mov"
	clip := make([]byte, purgedClipSize)
	_, _ = rand.Read(clip) // Documented never to return an error.
	err := putGeneratedTree(ctx, m.writer, projectName, 1, func(int) (path, content string) { return clipName, string(clip) })
	if err := cmp.Or(err, m.waitUntilHealthy(ctx, m.writer, time.Second), m.waitUntilIdle(ctx, t)); err != nil {
		return err
	}
	var other cost
	holder, err := t.measureCost(listProcessIDs(m.hosts[:1]), func() (_ time.Duration, err error) {
		other, err = t.measureCost(listProcessIDs(m.hosts[poolCopyCount:]), func() (time.Duration, error) {
			_, err := m.writer.Client().Purge(ctx, apitype.PurgeRequest{Path: projectName + "/" + clipName, Confirm: true})
			return 0, cmp.Or(err, m.waitForDeletion(ctx))
		})
		return 0, err
	})
	t.RecordValue(Metric{"T43", "The purge of a clip: CPU time of a holder", "s", "1 s", ""}, holder.cpuSeconds)
	t.RecordValue(Metric{"T43", "The purge of a clip: CPU time of another host", "s", "1 s", ""}, other.cpuSeconds)
	return err
}

// waitForDeletion waits until the writer and all hosts have deleted the only purge.
func (m *poolMesh) waitForDeletion(ctx context.Context) error {
	return timing.PollUntil(ctx, time.Second, time.Second, func() bool {
		list, err := m.writer.Client().ListPurges(ctx)
		isUnfinished := func(device apitype.PurgeDevice) bool {
			return device.Name != m.reader.Name && device.State != apitype.PurgeDeleted
		}
		return err == nil && !slices.ContainsFunc(list.Purges[0].Devices, isUnfinished)
	})
}

func (m *poolMesh) recordRestart(ctx context.Context, t *Trial) error {
	restarted, other := m.hosts[0], m.hosts[1]
	if err := m.waitUntilIdle(ctx, t); err != nil {
		return err
	}
	before, err := other.Client().GetStatus(ctx)
	restarted.Kill()
	if err := cmp.Or(err, restarted.Start(ctx), m.waitUntilHealthy(ctx, restarted, time.Second), timing.Sleep(ctx, settleDuration)); err != nil {
		return err
	}
	after, err := other.Client().GetStatus(ctx)
	cpuSeconds, cpuErr := sumCPUSeconds([]int{restarted.ProcessID()})
	t.RecordValue(Metric{"T43", "A restart after SIGKILL: CPU time", "s", "2 s", ""}, cpuSeconds)
	t.RecordValue(Metric{"T43", "A restart after SIGKILL: received by another host", "kB", "100 kB", ""}, float64(after.ReceivedBytes-before.ReceivedBytes)/1e3)
	return cmp.Or(err, cpuErr)
}

// verifyFrames reads 100 random files on reader.
func (m *poolMesh) verifyFrames(ctx context.Context, reader *launcher.Peer, project string, fileCount int, generate func(int) (path, content string)) error {
	for range 100 {
		path, expected := generate(m.random.IntN(fileCount))
		if actual, err := reader.Client().ReadFile(ctx, project+"/"+path, client.ReadOptions{}); err != nil || string(actual) != expected {
			return cmp.Or(err, fmt.Errorf("%s has the content %q, expected %q", path, actual, expected))
		}
	}
	return nil
}

// measureManyProjects fills the projects of a new pool one after another, and loses a host halfway.
func measureManyProjects(ctx context.Context, t *Trial) error {
	const hostCount, projectCount = 60, 200
	m, err := t.startPool(ctx, poolLayout{slices.Repeat([]int64{ampleCapacityBytes}, hostCount), hostCount})
	if err != nil {
		return err
	}
	names, generators := make([]string, projectCount), make([]func(int) (string, string), projectCount)
	for index := range names {
		names[index], generators[index] = fmt.Sprint("film-", index), newFrameGenerator()
	}
	if _, err := m.writer.Client().CreateProjects(ctx, names...); err != nil {
		return err
	}
	filesPerProject, start := t.ScaleCount(10_000_000/projectCount, 1), time.Now()
	t.StartProfiles(ctx, m.writer, m.hosts[0])
	for index, name := range names {
		if index == projectCount/2 {
			err = m.loseLastHost(ctx)
		}
		if err := cmp.Or(err, putGeneratedTree(ctx, m.writer, name, filesPerProject, generators[index])); err != nil {
			return err
		}
	}
	fileCount := projectCount * filesPerProject
	if _, err := m.waitForAllProjects(ctx, fileCount); err != nil {
		return err
	}
	t.RecordValue(Metric{"T44", "From the first put until all files have three copies", "files/s", "", ""}, float64(fileCount)/time.Since(start).Seconds())
	if err := cmp.Or(m.waitUntilIdle(ctx, t), m.recordShares(ctx, t, fileCount), m.recordPeakMemory(t, "T44")); err != nil {
		return err
	}
	duration, err := m.waitForAllProjects(ctx, fileCount)
	t.RecordValue(Metric{"T44", "health", "s", "2 s", ""}, duration.Seconds())
	err = cmp.Or(err, m.writer.Stop(), m.reader.Subscribe(ctx, apitype.SubscriptionRequest{Projects: names[:1], Mode: apitype.ModeFollow}))
	return cmp.Or(err, m.verifyFrames(ctx, m.reader, names[0], filesPerProject, generators[0]))
}

// loseLastHost kills and revokes it.
func (m *poolMesh) loseLastHost(ctx context.Context) error {
	lost := m.hosts[len(m.hosts)-1]
	m.hosts = m.hosts[:len(m.hosts)-1]
	lost.Kill()
	_, err := m.writer.Client().RevokeDevice(ctx, apitype.RevokeRequest{Device: lost.Name})
	return err
}

// waitForAllProjects waits until the reader reports expected healthy versions, and returns the duration of that request.
func (m *poolMesh) waitForAllProjects(ctx context.Context, expected int) (duration time.Duration, err error) {
	var health apitype.Health
	err = timing.PollUntil(ctx, time.Second, 5*time.Second, func() bool {
		start, actual := time.Now(), int64(0)
		health, _ = m.reader.Client().GetHealth(ctx, apitype.HealthRequest{})
		for _, project := range health.Projects {
			actual += project.VersionCount
		}
		duration = time.Since(start)
		return health.State == apitype.HealthHealthy && actual == int64(expected)
	})
	if err != nil {
		return 0, fmt.Errorf("the health is %+v: %w", health.HealthSummary, err)
	}
	return duration, nil
}

// recordShares relies on projects of equal size.
func (m *poolMesh) recordShares(ctx context.Context, t *Trial, fileCount int) error {
	projects, err := m.writer.Client().ListProjects(ctx)
	var shares []float64
	for _, host := range m.hosts {
		served, listErr := host.Client().ListProjects(ctx)
		served = slices.DeleteFunc(served, func(project apitype.Project) bool { return !project.Hosted })
		shares, err = append(shares, 100*float64(len(served))/float64(len(projects))), cmp.Or(err, listErr)
	}
	t.RecordValue(Metric{"T44", "A host's share of the claims, median", "%", "33%", ""}, computeMedian(shares))
	t.RecordValue(Metric{"T44", "A host's share of the claims, largest", "%", "33%", ""}, slices.Max(shares))
	return cmp.Or(err, m.recordPlacement(ctx, t, fileCount))
}
