package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// DefaultCopyCount is the number of copies in the pool of a project without a setting.
	DefaultCopyCount = 3
	// MaxCopyCount bounds the setting.
	MaxCopyCount = 16
	// MaxCapacityBytes keeps the sum over thousands of hosts within an int64.
	MaxCapacityBytes = 1 << 50
)

// ProjectSet is all projects, future ones included, or the named ones.
type ProjectSet struct {
	IsAll bool
	// Names is sorted and has no duplicates.
	Names []string
}

// IsEmpty reports whether the set has no project.
func (s ProjectSet) IsEmpty() bool { return !s.IsAll && len(s.Names) == 0 }

// Contains reports whether the project with the given name is in the set.
func (s ProjectSet) Contains(name string) bool {
	_, isNamed := slices.BinarySearch(s.Names, name)
	return s.IsAll || isNamed
}

// Includes reports whether every project of other is in the set.
func (s ProjectSet) Includes(other ProjectSet) bool {
	return s.IsAll || (!other.IsAll && !slices.ContainsFunc(other.Names, func(name string) bool { return !s.Contains(name) }))
}

// Equal reports whether both sets have the same projects.
func (s ProjectSet) Equal(other ProjectSet) bool {
	return s.IsAll == other.IsAll && slices.Equal(s.Names, other.Names)
}

// Union returns the projects that are in either set.
func (s ProjectSet) Union(other ProjectSet) ProjectSet {
	if s.IsAll || other.IsAll {
		return ProjectSet{IsAll: true}
	}
	return ProjectSet{Names: slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Names, other.Names))))}
}

func (s ProjectSet) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(codec.AppendBool(buffer, s.IsAll), uint64(len(s.Names)))
	for _, name := range s.Names {
		buffer = codec.AppendBytes(buffer, name)
	}
	return buffer
}

func readProjectSet(decoder *codec.Decoder) ProjectSet {
	set := ProjectSet{IsAll: decoder.ReadBool()}
	for count := decoder.ReadCount(2); count > 0 && decoder.Err() == nil; count-- {
		set.Names = append(set.Names, readName(decoder))
	}
	return set.Union(ProjectSet{})
}

// Hosting is what a device offers to the pool. The zero value is that of a device that is no host.
type Hosting struct {
	CapacityBytes int64
	// Accepted has the projects whose groups the host is willing to join. It is empty while the host is leaving.
	Accepted ProjectSet
	// Served has the projects whose groups it is in, and which it follows. It takes copies of those that are also
	// in Accepted, and releases its copies of the others.
	Served ProjectSet
}

// IsHost reports whether the device accepts or serves any project.
func (h Hosting) IsHost() bool { return !h.Accepted.IsEmpty() || !h.Served.IsEmpty() }

// Equal reports whether all fields are equal.
func (h Hosting) Equal(other Hosting) bool {
	return h.CapacityBytes == other.CapacityBytes && h.Accepted.Equal(other.Accepted) && h.Served.Equal(other.Served)
}

// Host is an unrevoked device that accepts or serves some project.
type Host struct {
	Device
	Hosting
}

// hostingRegister is a last-writer-wins register. At equal timestamps the greater encoding wins.
type hostingRegister struct {
	Hosting
	timestamp int64
	value     []byte
	// lastAccepted is the latest Accepted that was not empty, which was written at lastAcceptedTimestamp.
	lastAccepted          ProjectSet
	lastAcceptedTimestamp int64
}

// copySetting is one claim that sets a project's number of copies.
type copySetting struct {
	origin
	copyCount int
}

// poolSettings holds the hosts and the projects' numbers of copies.
type poolSettings struct {
	// hostDevices has the devices that have ever written a hosting register.
	hostDevices  []*device
	copySettings map[claim.ProjectID][]copySetting
	// ownHostingClaim is the encoded claim with this device's register.
	ownHostingClaim []byte
}

// BuildHosting returns the claim body that replaces what its author offers to the pool.
func (c *Catalog) BuildHosting(hosting Hosting, now time.Time) claim.Body {
	value := hosting.Served.appendTo(hosting.Accepted.appendTo(binary.AppendUvarint(nil, uint64(hosting.CapacityBytes))))
	value = codec.AppendBool(value, true) // Served is exact.
	return c.buildBody(c.selectTimestamp(now), claim.Operation{Key: keyHost, Value: value})
}

func (c *Catalog) applyHosting(signed *claim.Claim) {
	value := signed.Operations[0].Value
	decoder := codec.NewDecoder(value)
	hosting := Hosting{CapacityBytes: decoder.ReadBounded(MaxCapacityBytes), Accepted: readProjectSet(decoder), Served: readProjectSet(decoder)}
	if isServedExact := decoder.Len() > 0 && decoder.ReadBool(); !isServedExact { // Release 0.2.0 served every accepted project.
		hosting.Served = hosting.Served.Union(hosting.Accepted)
	}
	author := c.ensureDevice(signed.Author)
	if decoder.Finish() == nil && !hosting.Accepted.IsEmpty() && signed.Timestamp > author.hosting.lastAcceptedTimestamp {
		author.hosting.lastAccepted, author.hosting.lastAcceptedTimestamp = hosting.Accepted, signed.Timestamp
	}
	previous := author.hosting
	if decoder.Finish() != nil || (previous.value != nil && cmp.Or(cmp.Compare(signed.Timestamp, previous.timestamp), bytes.Compare(value, previous.value)) <= 0) {
		return
	}
	if previous.value == nil {
		c.hostDevices = append(c.hostDevices, author)
	}
	author.hosting.Hosting, author.hosting.timestamp, author.hosting.value = hosting, signed.Timestamp, slices.Clone(value)
	if author == c.self {
		c.ownHostingClaim, c.latestOwnTimestamp = slices.Clone(signed.Data), max(c.latestOwnTimestamp, signed.Timestamp)
		c.credentialsVersion++
	}
	c.recordChange(Change{Kind: SubscriptionChanged, Device: signed.Author, Project: c.projectID})
}

// GetHosting returns what a device offers to the pool, whether or not it is revoked.
func (c *Catalog) GetHosting(id claim.DeviceID) Hosting {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if entry := c.devices[id]; entry != nil {
		return entry.hosting.Hosting
	}
	return Hosting{}
}

// GetLastAccepted returns the projects that a device accepts or, if it accepts none, those that it accepted last.
func (c *Catalog) GetLastAccepted(id claim.DeviceID) ProjectSet {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if entry := c.devices[id]; entry != nil {
		return entry.hosting.lastAccepted
	}
	return ProjectSet{}
}

// ListHosts returns the hosts, ordered by id.
func (c *Catalog) ListHosts() (hosts []Host) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, entry := range c.hostDevices {
		if entry.isMember() && entry.hosting.IsHost() && !entry.isGuest() {
			hosts = append(hosts, Host{entry.describe(), entry.hosting.Hosting})
		}
	}
	slices.SortFunc(hosts, func(a, b Host) int { return a.ID.Compare(b.ID) })
	return hosts
}

// BuildCopySetting returns the claim body that sets a project's number of copies, if this device is an administrator.
func (c *Catalog) BuildCopySetting(id claim.ProjectID, copyCount int, now time.Time) (claim.Body, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	authority := c.selectOwnGrant()
	switch {
	case copyCount < 0 || copyCount > MaxCopyCount:
		return claim.Body{}, errcode.Invalid.Errorf("copies is %d, but must be from 0 to %d", copyCount, MaxCopyCount)
	case !authority.isInForce() || !authority.IsAdministrator:
		return claim.Body{}, errcode.Invalid.Errorf("this device (%q) is not an administrator, so it cannot set a project's number of copies", authority.DeviceName)
	}
	timestamp := now.UnixNano()
	if current := c.findCopySetting(id); current != nil && current.timestamp < math.MaxInt64 {
		timestamp = max(timestamp, current.timestamp+1)
	}
	return c.buildBody(timestamp, claim.Operation{Permanode: blob.Ref(id), Key: keyCopies, Value: append(authority.ref[:], byte(copyCount))}), nil
}

func (c *Catalog) applyCopySetting(signed *claim.Claim) {
	id, decoder := claim.ProjectID(signed.Operations[0].Permanode), codec.NewDecoder(signed.Operations[0].Value)
	setting := copySetting{origin: readOrigin(signed, decoder), copyCount: int(decoder.ReadBounded(MaxCopyCount))}
	if decoder.Finish() == nil && !slices.Contains(c.copySettings[id], setting) {
		c.copySettings[id] = append(c.copySettings[id], setting)
		c.recordChange(Change{Kind: CopiesChanged, Project: id, Claim: signed.Ref, Author: signed.Author})
	}
}

// findCopySetting returns the latest setting whose authority is in force, or nil. At equal timestamps more copies win.
func (c *Catalog) findCopySetting(id claim.ProjectID) (latest *copySetting) {
	for _, setting := range c.copySettings[id] {
		if latest != nil && orderLatestFirst(setting, *latest) >= 0 {
			continue
		}
		if authority := c.grants[setting.authority]; authority != nil && authority.Device == setting.author && c.isAuthorityInForce(authority, setting.ref) {
			latest = &setting
		}
	}
	return latest
}

// listCopySettingsBefore returns the settings by author that a revocation or recovery with the given cutoff keeps in force.
// Without the bound, a device could prevent its revocation by writing settings. Each project's latest comes first.
func (c *Catalog) listCopySettingsBefore(author claim.DeviceID, cutoff time.Time) (refs []blob.Ref) {
	var latest, superseded []copySetting
	for _, settings := range c.copySettings {
		settings = slices.DeleteFunc(slices.Clone(settings), func(s copySetting) bool { return s.author != author || !s.isBefore(cutoff) })
		if slices.SortFunc(settings, orderLatestFirst); len(settings) > 0 {
			latest, superseded = append(latest, settings[0]), append(superseded, settings[1:]...)
		}
	}
	slices.SortFunc(latest, orderLatestFirst)
	slices.SortFunc(superseded, orderLatestFirst)
	for _, setting := range slices.Concat(latest, superseded) {
		refs = append(refs, setting.ref)
	}
	return refs[:min(len(refs), maxRetainedCount/2)]
}

func orderLatestFirst(a, b copySetting) int {
	return cmp.Or(cmp.Compare(b.timestamp, a.timestamp), cmp.Compare(b.copyCount, a.copyCount))
}

func (c *Catalog) getCopyCountLocked(id claim.ProjectID) int {
	if setting := c.findCopySetting(id); setting != nil {
		return setting.copyCount
	}
	return DefaultCopyCount
}

// GetCopyCount returns a project's setting for the number of copies in the pool, and the number of hosts with access
// that accept or serve it.
func (c *Catalog) GetCopyCount(id claim.ProjectID) (copyCount, hostCount int) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	copyCount = c.getCopyCountLocked(id)
	if entry := c.projects[id]; entry != nil {
		for _, host := range c.hostDevices {
			if (entry.isServedBy(host) || entry.isAcceptedBy(host)) && host.isMember() && c.hasRole(host, entry) {
				hostCount++
			}
		}
	}
	return copyCount, hostCount
}

// GetPooledCopyCount returns a project's number of copies in the pool, which is 0 if it has no host.
func (c *Catalog) GetPooledCopyCount(id claim.ProjectID) int {
	if copyCount, hostCount := c.GetCopyCount(id); hostCount > 0 {
		return copyCount
	}
	return 0
}

func (p *project) isServedBy(host *device) bool {
	return host.hosting.Served.Contains(p.name) && !host.isGuest()
}

func (p *project) isAcceptedBy(host *device) bool {
	return host.hosting.Accepted.Contains(p.name) && !host.isGuest()
}
