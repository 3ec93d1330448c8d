package catalog

import (
	"encoding/binary"
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Role is a member's access to a project.
type Role uint8

// The roles, in order of what they allow.
const (
	RoleNone Role = iota
	RoleRead
	RoleWrite
	// roleDefault occurs only in claims. It stands for the role of a member without a setting.
	roleDefault
)

// String returns "none", "read" or "write".
func (r Role) String() string { return [...]string{"none", "read", "write", "default"}[r] }

// allMembers is the subject of the settings that make a project private, with RoleNone or roleFormerlyOpen, or open, with RoleWrite.
const allMembers = ""

// roleFormerlyOpen makes a project private, and records that it was created open.
const roleFormerlyOpen = RoleRead

// noExpiry is the expiry of a setting that has none.
const noExpiry = math.MaxInt64

// accessSetting is one operation that sets the role of a subject, which is a member's name or allMembers.
type accessSetting struct {
	origin
	projectName, subject string
	role                 Role
	// expiry is in seconds since 1970.
	expiry int64
	// superseded lists the claims with the subject's earlier settings, and the removals of that member.
	superseded refSet
}

func (s accessSetting) encodeOperation() claim.Operation {
	value := codec.AppendBytes(codec.AppendBytes(s.authority[:], s.projectName), s.subject)
	value = binary.AppendUvarint(append(value, byte(s.role)), uint64(s.expiry))
	return claim.Operation{Key: keyAccess, Value: appendRefs(value, s.superseded)}
}

func decodeAccessSetting(signed *claim.Claim, operation claim.Operation) (_ *accessSetting, isValid bool) {
	decoder := codec.NewDecoder(operation.Value)
	decoded := &accessSetting{
		origin: readOrigin(signed, decoder), projectName: readName(decoder), subject: string(decoder.ReadBytes()),
		role: Role(decoder.ReadBounded(int64(roleDefault))), expiry: decoder.ReadBounded(noExpiry), superseded: readRefSet(decoder),
	}
	isSubjectValid := decoded.subject == allMembers || findNameDefect(decoded.subject) == ""
	return decoded, decoder.Finish() == nil && isSubjectValid
}

// accessSettings holds the settings of one project by subject and claim. Of several operations in one claim with
// the same subject, the first counts.
type accessSettings map[string]map[blob.Ref]*accessSetting

func (c *Catalog) applyAccessSetting(signed *claim.Claim, operation claim.Operation) {
	setting, isValid := decodeAccessSetting(signed, operation)
	if !isValid {
		return
	}
	id, entry := c.ensureProject(setting.projectName)
	if entry.settings[setting.subject][setting.ref] != nil {
		return
	}
	if entry.settings == nil {
		entry.settings, c.restrictedProjects[id] = accessSettings{}, entry
	}
	if entry.settings[setting.subject] == nil {
		entry.settings[setting.subject] = map[blob.Ref]*accessSetting{}
	}
	entry.settings[setting.subject][setting.ref] = setting
	c.awaitedAuthorities[setting.authority] = true
	entry.needsEvaluation = true
}

func (c *Catalog) iterateAccessSettings(yield func(*accessSetting) bool) {
	for _, entry := range c.restrictedProjects {
		for _, settings := range entry.settings {
			for _, setting := range settings {
				if !yield(setting) {
					return
				}
			}
		}
	}
}
