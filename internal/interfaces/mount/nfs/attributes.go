package nfs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	xdr "github.com/buildbarn/go-xdr/pkg/runtime"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	maxNameLength   = 255
	maxTransferSize = 1 << 20
	// leaseSeconds only paces the client's RENEW.
	leaseSeconds = 120
	// fileSlotCount is reported as the number of free inodes, of which the drive has no limit.
	fileSlotCount = 1 << 40
)

// description has the values of the attributes of one node.
type description struct {
	drive.Attributes
	handle      []byte
	changeCount uint64
	instanceID  uint64
	usage       drive.Usage
}

// attributeEncoder appends the XDR of one attribute.
type attributeEncoder func(output []byte, d *description) []byte

func encodeUint32(value uint32) attributeEncoder {
	return func(output []byte, _ *description) []byte { return binary.BigEndian.AppendUint32(output, value) }
}

func encodeUint64(getValue func(*description) uint64) attributeEncoder {
	return func(output []byte, d *description) []byte { return binary.BigEndian.AppendUint64(output, getValue(d)) }
}

func encodeConstant64(value uint64) attributeEncoder {
	return encodeUint64(func(*description) uint64 { return value })
}

func appendOpaque(output, value []byte) []byte {
	output = append(binary.BigEndian.AppendUint32(output, uint32(len(value))), value...)
	return append(output, make([]byte, -len(value)&3)...)
}

// encodeOwner uses the numeric form, which needs no mapping of names.
func encodeOwner(id int) attributeEncoder {
	return func(output []byte, _ *description) []byte { return appendOpaque(output, []byte(strconv.Itoa(id))) }
}

func encodeModTime(output []byte, d *description) []byte {
	modTime := time.Unix(0, d.ModTime)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(output, uint64(modTime.Unix())), uint32(modTime.Nanosecond()))
}

func encodeType(output []byte, d *description) []byte {
	types := map[apitype.EntryType]nfsv4.NfsFtype4{apitype.TypeDirectory: nfsv4.NF4DIR, apitype.TypeSymlink: nfsv4.NF4LNK, apitype.TypeFile: nfsv4.NF4REG}
	return binary.BigEndian.AppendUint32(output, uint32(types[d.Type]))
}

func encodeMode(output []byte, d *description) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(d.GetPermissions()))
}

func getSize(d *description) uint64        { return uint64(d.Size) }
func getInodeNumber(d *description) uint64 { return d.InodeNumber }
func getFreeBytes(d *description) uint64   { return uint64(d.usage.FreeBytes) }

var encoders = map[int]attributeEncoder{
	nfsv4.FATTR4_TYPE:           encodeType,
	nfsv4.FATTR4_FH_EXPIRE_TYPE: encodeUint32(nfsv4.FH4_PERSISTENT),
	nfsv4.FATTR4_CHANGE:         encodeUint64(func(d *description) uint64 { return d.changeCount }),
	nfsv4.FATTR4_SIZE:           encodeUint64(getSize),
	nfsv4.FATTR4_LINK_SUPPORT:   encodeUint32(0), nfsv4.FATTR4_SYMLINK_SUPPORT: encodeUint32(1), nfsv4.FATTR4_NAMED_ATTR: encodeUint32(0),
	nfsv4.FATTR4_FSID: func(output []byte, d *description) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(output, d.instanceID), 0)
	},
	nfsv4.FATTR4_UNIQUE_HANDLES: encodeUint32(1), nfsv4.FATTR4_LEASE_TIME: encodeUint32(leaseSeconds), nfsv4.FATTR4_RDATTR_ERROR: encodeUint32(uint32(statusOK)),
	nfsv4.FATTR4_CANSETTIME: encodeUint32(1), nfsv4.FATTR4_CASE_INSENSITIVE: encodeUint32(0), nfsv4.FATTR4_CASE_PRESERVING: encodeUint32(1),
	nfsv4.FATTR4_CHOWN_RESTRICTED: encodeUint32(1), nfsv4.FATTR4_HOMOGENEOUS: encodeUint32(1), nfsv4.FATTR4_NO_TRUNC: encodeUint32(1),
	nfsv4.FATTR4_FILEHANDLE: func(output []byte, d *description) []byte { return appendOpaque(output, d.handle) },
	nfsv4.FATTR4_FILEID:     encodeUint64(getInodeNumber), nfsv4.FATTR4_MOUNTED_ON_FILEID: encodeUint64(getInodeNumber),
	nfsv4.FATTR4_FILES_AVAIL: encodeConstant64(fileSlotCount), nfsv4.FATTR4_FILES_FREE: encodeConstant64(fileSlotCount), nfsv4.FATTR4_FILES_TOTAL: encodeConstant64(fileSlotCount),
	nfsv4.FATTR4_MAXFILESIZE: encodeConstant64(uint64(tree.MaxFileSize)), nfsv4.FATTR4_MAXLINK: encodeUint32(1), nfsv4.FATTR4_MAXNAME: encodeUint32(maxNameLength),
	nfsv4.FATTR4_MAXREAD: encodeConstant64(maxTransferSize), nfsv4.FATTR4_MAXWRITE: encodeConstant64(maxTransferSize),
	nfsv4.FATTR4_MODE: encodeMode, nfsv4.FATTR4_NUMLINKS: encodeUint32(1),
	nfsv4.FATTR4_OWNER: encodeOwner(os.Getuid()), nfsv4.FATTR4_OWNER_GROUP: encodeOwner(os.Getgid()),
	nfsv4.FATTR4_SPACE_AVAIL: encodeUint64(getFreeBytes), nfsv4.FATTR4_SPACE_FREE: encodeUint64(getFreeBytes), nfsv4.FATTR4_SPACE_USED: encodeUint64(getSize),
	nfsv4.FATTR4_SPACE_TOTAL: encodeUint64(func(d *description) uint64 { return uint64(d.usage.FreeBytes + d.usage.UsedBytes) }),
	nfsv4.FATTR4_TIME_ACCESS: encodeModTime, nfsv4.FATTR4_TIME_METADATA: encodeModTime, nfsv4.FATTR4_TIME_MODIFY: encodeModTime,
}

// bitmap is a set of attributes.
type bitmap = nfsv4.Bitmap4

const bitsPerWord = 32

func newBitmap(bits ...int) (set bitmap) {
	for _, bit := range bits {
		set = append(set, make(bitmap, max(0, bit/bitsPerWord+1-len(set)))...)
		set[bit/bitsPerWord] |= 1 << (bit % bitsPerWord)
	}
	return set
}

// listBits returns the members of set in the order of their values on the wire.
func listBits(set bitmap) (bits []int) {
	for bit := range bitsPerWord * len(set) {
		if set[bit/bitsPerWord]&(1<<(bit%bitsPerWord)) != 0 {
			bits = append(bits, bit)
		}
	}
	return bits
}

var supportedAttributes = newBitmap(slices.AppendSeq([]int{nfsv4.FATTR4_SUPPORTED_ATTRS, nfsv4.FATTR4_TIME_ACCESS_SET, nfsv4.FATTR4_TIME_MODIFY_SET}, maps.Keys(encoders))...)

func (d *description) encodeAttributes(requestedBits []int) (encoded nfsv4.Fattr4) {
	var bits []int
	for _, bit := range requestedBits {
		switch encode := encoders[bit]; {
		case bit == nfsv4.FATTR4_SUPPORTED_ATTRS:
			encoded.AttrVals = binary.BigEndian.AppendUint32(encoded.AttrVals, uint32(len(supportedAttributes)))
			for _, word := range supportedAttributes {
				encoded.AttrVals = binary.BigEndian.AppendUint32(encoded.AttrVals, word)
			}
		case encode != nil:
			encoded.AttrVals = encode(encoded.AttrVals, d)
		default:
			continue
		}
		bits = append(bits, bit)
	}
	encoded.Attrmask = newBitmap(bits...)
	return encoded
}

// describeNode returns what the server last knew of n. A directory's inode number is that of its node, because a client
// takes another number under the same handle for an error of the server.
func (s *Server) describeNode(n *node) *description {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	described := &description{Attributes: n.attributes, handle: s.encodeHandle(n), changeCount: n.changeCount, instanceID: s.instanceID}
	if n.isDirectory {
		described.Type, described.InodeNumber, described.ModTime = apitype.TypeDirectory, n.id, cmp.Or(n.times.ModTime, s.startTime).UnixNano()
	}
	return described
}

// refreshNode asks the peer for the attributes of c.current.
func (c *compound) refreshNode() status {
	c.pathMutex.RLock()
	defer c.pathMutex.RUnlock()
	n, target := c.current, c.getTarget(c.current)
	if !n.isDirectory {
		attributes, errno := c.drive.Stat(c.ctx, target)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if errno == 0 {
			n.recordAttributesLocked(attributes)
		}
		return convertErrno(errno)
	}
	c.mutex.Lock()
	last := n.times
	c.mutex.Unlock()
	next := c.drive.ObserveDirectory(target.Path, last)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n.times = next; !next.ModTime.Equal(last.ModTime) {
		n.changeCount++
	}
	return statusOK
}

func (c *compound) getAttributes(requested bitmap) nfsv4.Getattr4res {
	code, bits := c.refreshNode(), listBits(requested)
	described := c.describeNode(c.current)
	if isSpace := func(bit int) bool { return bit >= nfsv4.FATTR4_SPACE_AVAIL && bit <= nfsv4.FATTR4_SPACE_TOTAL }; code == statusOK && slices.ContainsFunc(bits, isSpace) {
		usage, errno := c.drive.GetUsage(c.ctx)
		described.usage, code = usage, convertErrno(errno)
	}
	if code != statusOK {
		return &nfsv4.Getattr4res_default{Status: code}
	}
	return &nfsv4.Getattr4res_NFS4_OK{Resok4: nfsv4.Getattr4resok{ObjAttributes: described.encodeAttributes(bits)}}
}

// checkAccess leaves the refusal of writes to the requests themselves, because the client caches this answer.
func (c *compound) checkAccess(requested uint32) nfsv4.Access4res {
	granted := requested
	if described := c.describeNode(c.current); described.GetPermissions()&0o100 == 0 {
		granted &^= nfsv4.ACCESS4_EXECUTE
	}
	return &nfsv4.Access4res_NFS4_OK{Resok4: nfsv4.Access4resok{Supported: requested, Access: granted}}
}

// decodeChange returns a request without a target. Of the mode it keeps the owner's executable bit.
func decodeChange(encoded nfsv4.Fattr4) (change drive.ChangeRequest, code status) {
	input := bytes.NewReader(encoded.AttrVals)
	for _, bit := range listBits(encoded.Attrmask) {
		var err error
		switch bit {
		case nfsv4.FATTR4_SIZE:
			var size uint64
			size, _, err = xdr.ReadUnsignedHyper(input)
			change.SetsSize, change.Size = true, int64(min(size, math.MaxInt64))
		case nfsv4.FATTR4_MODE:
			var mode uint32
			mode, _, err = xdr.ReadUnsignedInt(input)
			change.SetsExecutable, change.IsExecutable = true, mode&0o100 != 0
		case nfsv4.FATTR4_OWNER, nfsv4.FATTR4_OWNER_GROUP:
			var owner []byte
			owner, _, err = xdr.ReadVariableLengthOpaque(input, nfsv4.NFS4_OPAQUE_LIMIT)
			// macOS sends names, which the server cannot compare with an id.
			if _, parseErr := strconv.Atoi(string(owner)); parseErr == nil && !bytes.Equal(appendOpaque(nil, owner), encoders[bit](nil, nil)) {
				return change, nfsv4.NFS4ERR_PERM
			}
		case nfsv4.FATTR4_TIME_ACCESS_SET:
			_, _, err = nfsv4.ReadSettime4(input)
		case nfsv4.FATTR4_TIME_MODIFY_SET:
			var value nfsv4.Settime4
			value, _, err = nfsv4.ReadSettime4(input)
			modTime := time.Now()
			given, isGiven := value.(*nfsv4.Settime4_SET_TO_CLIENT_TIME4)
			if isGiven {
				modTime = time.Unix(given.Time.Seconds, int64(given.Time.Nseconds))
			}
			change.SetsModTime, change.ModTime = isGiven || !change.SetsSize, int64(modTime.Sub(time.Unix(0, 0))) // The difference saturates.
		default:
			return change, nfsv4.NFS4ERR_ATTRNOTSUPP
		}
		if err != nil {
			return change, nfsv4.NFS4ERR_BADXDR
		}
	}
	return change, statusOK
}

func (c *compound) setAttributes(encoded nfsv4.Fattr4) nfsv4.Setattr4res {
	change, code := decodeChange(encoded)
	if code == statusOK {
		c.pathMutex.RLock()
		defer c.pathMutex.RUnlock()
		code = c.applyChange(change)
	}
	if code != statusOK {
		return nfsv4.Setattr4res{Status: code}
	}
	return nfsv4.Setattr4res{Attrsset: encoded.Attrmask}
}

// applyChange changes c.current, and needs pathMutex. A directory's mtime lasts until its listing changes.
func (c *compound) applyChange(change drive.ChangeRequest) status {
	n := c.current
	if change.Target = c.getTarget(n); !n.isDirectory {
		_, errno := c.drive.Change(c.ctx, change)
		return convertErrno(errno)
	}
	if change.SetsSize {
		return nfsv4.NFS4ERR_ISDIR
	}
	if change.SetsModTime {
		next := c.drive.ObserveDirectory(change.Path, adapter.Observation{})
		next.ModTime = time.Unix(0, change.ModTime)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		n.times, n.changeCount = next, n.changeCount+1
	}
	return statusOK
}
