package pool_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) waitForSummary(observer *apitest.Server, expected apitype.HealthState) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		status, err := observer.GetStatus(f.t.Context())
		if err == nil && (status.Health == nil || status.Health.State != expected) {
			err = fmt.Errorf("expected %s, actual %+v", expected, status.Health)
		}
		return err
	})
}

func TestHealthIsUnknownWhileNoHostOrNoHolderAnswers(t *testing.T) {
	f := newFixture(t)
	f.setCopies(1)
	hosts := f.addHosts("a", ample)
	f.writeFiles(1)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	f.waitForSummary(f.writer, apitype.HealthHealthy)
	hosts = append(hosts, f.addHosts("b", ample)...)
	f.waitForHealth(hosts[1], apitype.HealthHealthy)
	hosts[0].Stop()
	testutil.WaitUntil(t, func() error {
		if health := f.waitForHealth(f.writer, apitype.HealthUnknown, apitype.HealthNoAnswer); health.AnsweredBy != hosts[1].Node.DeviceName() {
			return fmt.Errorf("the remaining host has not counted: %+v", health)
		}
		return nil
	})
	hosts[1].Stop()
	testutil.RequireEqual(t, "", f.waitForHealth(f.writer, apitype.HealthUnknown, apitype.HealthNoAnswer).AnsweredBy)
	f.waitForSummary(f.writer, apitype.HealthUnknown)
}

func TestHealthCountsAWriteThatWasJustSaved(t *testing.T) {
	f := newFixture(t)
	f.addHosts("a", 1)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	f.writeFiles(1)
	health, err := f.writer.GetHealth(t.Context(), apitype.HealthRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, health.State == apitype.HealthHealthy)
}

func TestHealthCoversAProjectOutsideThePoolWithoutASubscription(t *testing.T) {
	f := newFixture(t)
	f.writeFiles(2)
	outsider := f.addDevice("outsider")
	health := f.waitForHealth(outsider, apitype.HealthShort, apitype.HealthTooFewKeepers)
	testutil.RequireEqual(t, []apitype.FileCopies{{Path: "film/clip0", CopyCount: 1}, {Path: "film/clip1", CopyCount: 1}}, health.Short)
	keeper := f.addDevice("keeper")
	f.mesh.CreateProject(apitest.Project, f.writer.Node, keeper.Node)
	f.waitForHealth(outsider, apitype.HealthHealthy)
	without, err := outsider.GetHealth(t.Context(), apitype.HealthRequest{Without: []string{keeper.Node.DeviceName()}})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, int64(2), without.ShortCount)
	status, err := outsider.GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, nil, status.Health)
	f.writer.Stop()
	keeper.Stop()
	f.waitForHealth(outsider, apitype.HealthUnknown, apitype.HealthNoAnswer)
}

func TestMemberRemovalNamesWhatOnlyTheirDevicesHold(t *testing.T) {
	f := newFixture(t)
	laptop := f.addDevice("mallory")
	desktop := f.mesh.AddNode(laptop.Node, peer.InviteOptions{})
	f.mesh.CreateProject("private", laptop.Node)
	laptop.WriteFile("private/only", "one copy")
	request := apitype.MemberRemovalRequest{Member: "mallory", DryRun: true}
	testutil.WaitUntil(t, func() error {
		removal, err := f.writer.RemoveMember(t.Context(), request)
		if err == nil && (len(removal.Devices) != 2 || len(removal.AtRisk) != 1 || !slices.Equal(removal.AtRisk[0].Short, []apitype.FileCopies{{Path: "private/only"}})) {
			err = fmt.Errorf("the preview is %+v", removal)
		}
		return err
	})
	_, err := f.writer.RemoveMember(t.Context(), apitype.MemberRemovalRequest{Member: "mallory"})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	_, err = laptop.RemoveMember(t.Context(), apitype.MemberRemovalRequest{Member: "peer0", Force: true})
	testutil.RequireErrorText(t, "not an administrator", err)
	testutil.RequireEqual(t, true, f.writer.Node.Catalog().IsMember(desktop.DeviceID()))

	f.mesh.CreateProject("private", laptop.Node, f.writer.Node)
	f.writer.SyncProjects()
	_, err = f.writer.RemoveMember(t.Context(), apitype.MemberRemovalRequest{Member: "mallory"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, f.writer.Node.Catalog().IsMember(desktop.DeviceID()) || f.writer.Node.Catalog().IsMember(laptop.Node.DeviceID()))
}

func TestDeviceListRemembersTheStatusOfAStoppedDevice(t *testing.T) {
	f := newFixture(t)
	other := f.addDevice("other")
	other.Node.Options.Release = "v9.1"
	other = other.Restart()
	var listed apitype.Device
	waitForRelease := func(observer *apitest.Server, expected string) {
		testutil.WaitUntil(t, func() error {
			devices, err := observer.ListDevices(t.Context())
			if index := slices.IndexFunc(devices, func(device apitype.Device) bool { return device.Member == "other" && device.Release == expected }); index >= 0 {
				listed = devices[index]
				return nil
			}
			return cmp.Or(err, fmt.Errorf("the devices are %+v", devices))
		})
	}
	waitForRelease(f.writer, "v9.1")
	other.Stop()
	other.Node.WipeStore()
	other.Node.Options.Release = "v9.2"
	other = other.Restart()
	waitForRelease(other, "v9.2")
	waitForRelease(f.writer, "v9.2")
	other.Stop()
	stopTime := time.Now()
	waitForRelease(f.addDevice("third"), "v9.2")
	testutil.RequireEqual(t, true, *listed.FreeBytes > 0 && listed.LastSeen.Before(stopTime.Add(time.Second)) && time.Since(listed.LastSeen) < 5*time.Minute)
}

func TestCopiesAndReadersFindTheHoldersAmongManyHosts(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcdefghijkl", ample)
	f.writeFiles(4)
	var versions []apitype.SavedVersion
	for _, entry := range f.files {
		versions = append(versions, apitype.SavedVersion{Claim: entry.Claim.String(), Ref: entry.Content.Root.Ref.String()})
	}
	_, err := f.writer.WaitForVersionCopies(t.Context(), apitype.VersionCopiesRequest{Project: apitest.Project, Versions: versions, Minimum: 4}, func(apitype.Copies) {})
	testutil.RequireNoError(t, err)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	f.evictAll()
	counted, err := f.writer.CountCopies(t.Context(), "film/clip0", client.CopiesOptions{Verify: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, len(f.listHolders("clip0", hosts)), counted.CopyCount)
	f.requireReadable()
}

func TestStatusSummarizesManyProjects(t *testing.T) {
	f := newFixture(t)
	var names []string
	for index := range 17 {
		names = append(names, fmt.Sprint("other", index))
	}
	_, err := f.writer.CreateProjects(t.Context(), names...)
	testutil.RequireNoError(t, err)
	f.writeFiles(2)
	f.addHosts("a", ample)
	expected := apitype.HealthSummary{State: apitype.HealthShort, ProjectCount: 18, ShortProjectCount: 1, ShortCount: 2, MissingBytes: 4 * fileSize}
	testutil.WaitUntil(t, func() error {
		status, err := f.writer.GetStatus(t.Context())
		if err == nil && *status.Health != expected {
			err = fmt.Errorf("expected %+v, actual %+v", expected, status.Health)
		}
		return err
	})
}

func TestOfflineDeviceCannotCheckAMemberRemoval(t *testing.T) {
	f := newFixture(t)
	keeper := f.addSubscriber("bob", apitype.ModeKeep)
	f.writeFiles(1)
	keeper.SyncProjects()
	f.writer.SyncProjects()
	f.writer.Stop()
	keeper.WriteFile(apitest.Project+"/only", "one copy")
	keeper.Stop()
	_, err := f.writer.Restart().RemoveMember(t.Context(), apitype.MemberRemovalRequest{Member: "bob"})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
}
