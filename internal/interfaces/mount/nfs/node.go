package nfs

import (
	"encoding/binary"
	"path"
	"sync"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

const (
	// maxFileCount bounds the closed files whose handles stay valid.
	maxFileCount = 1 << 18
	// A file handle is Server.instanceID, node.id, and 1 for a directory or else 0.
	handleSize = 17
)

// node is what a file handle names. That of a directory stands for its path, which follows the renames on this mount.
// That of a file or symlink stands for one file of the drive, so a version from elsewhere has another handle.
type node struct {
	// id is the FileID of a file.
	id          uint64
	isDirectory bool
	// parent is nil for the root.
	parent *node
	name   string
	// changeCount is the attribute "change". It rises whenever the client's cache of the node may be outdated.
	changeCount uint64

	// subdirectories has the children that have nodes.
	subdirectories map[string]*node
	// removedFiles has the files that are open without a name, by the names under which the client has hidden them.
	removedFiles map[string]*node
	times        adapter.Observation

	// attributes are the last that the peer has reported for a file.
	attributes drive.Attributes
	isRemoved  bool
	// createVerifier is that of the exclusive OPEN which has created the file.
	createVerifier nfsv4.Verifier4
	opens          []*openState
	locks          []rangeLock
	// handleMutex guards reader and writer, which serve all of opens. Each use read-locks it.
	handleMutex    sync.RWMutex
	reader, writer *adapter.Handle
}

func (s *Server) encodeHandle(n *node) []byte {
	handle := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, handleSize), s.instanceID), n.id)
	if n.isDirectory {
		return append(handle, 1)
	}
	return append(handle, 0)
}

func (s *Server) findNode(handle []byte) (found *node, code status) {
	if len(handle) != handleSize {
		return nil, nfsv4.NFS4ERR_BADHANDLE
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch id := binary.BigEndian.Uint64(handle[8:]); {
	case binary.BigEndian.Uint64(handle) != s.instanceID:
	case handle[handleSize-1] == 1:
		found = s.directories[id]
	default:
		found = s.findFileLocked(id)
	}
	if found == nil {
		return nil, nfsv4.NFS4ERR_STALE
	}
	return found, statusOK
}

func (s *Server) findFileLocked(id uint64) *node {
	if open := s.openFiles[id]; open != nil {
		s.files.Add(id, open)
	}
	found, _ := s.files.Get(id)
	return found
}

func (s *Server) createIDLocked() uint64 {
	s.lastID++
	return s.lastID
}

func (s *Server) addDirectoryLocked(parent *node, name string) *node {
	added := &node{id: s.createIDLocked(), isDirectory: true, parent: parent, name: name, subdirectories: map[string]*node{}, removedFiles: map[string]*node{}}
	if s.directories[added.id] = added; parent != nil {
		parent.subdirectories[name] = added
	}
	return added
}

// forgetDirectoryLocked makes the handles at and below the child name of parent stale.
func (s *Server) forgetDirectoryLocked(parent *node, name string) {
	if forgotten := parent.subdirectories[name]; forgotten != nil {
		for childName := range forgotten.subdirectories {
			s.forgetDirectoryLocked(forgotten, childName)
		}
		delete(s.directories, forgotten.id)
		delete(parent.subdirectories, name)
	}
}

// recordChild returns the node of an entry that the peer has just reported.
func (s *Server) recordChild(parent *node, name string, attributes drive.Attributes) *node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if attributes.Type == apitype.TypeDirectory {
		if known := parent.subdirectories[name]; known != nil {
			return known
		}
		return s.addDirectoryLocked(parent, name)
	}
	child := s.findFileLocked(attributes.FileID)
	if child == nil {
		child = &node{id: attributes.FileID}
		s.files.Add(child.id, child)
	}
	child.parent, child.name, child.isRemoved = parent, name, false
	child.recordAttributesLocked(attributes)
	return child
}

func (n *node) recordAttributesLocked(attributes drive.Attributes) {
	if attributes.Name = ""; attributes != n.attributes {
		n.attributes, n.changeCount = attributes, n.changeCount+1
	}
}

// recordChange follows a change of the entries of directory by the client, whose cache of the others stays valid.
func (s *Server) recordChange(directory *node) nfsv4.ChangeInfo4 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	directory.changeCount++
	return nfsv4.ChangeInfo4{Atomic: true, Before: directory.changeCount - 1, After: directory.changeCount}
}

func (n *node) getPathLocked() string {
	if n.parent == nil || n.isRemoved {
		return ""
	}
	return path.Join(n.parent.getPathLocked(), n.name)
}

// getTarget returns the target of n, whose path stays valid while pathMutex is held.
func (s *Server) getTarget(n *node) drive.Target {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if n.isDirectory {
		return drive.Target{Path: n.getPathLocked()}
	}
	return drive.Target{Path: n.getPathLocked(), FileID: n.id}
}

// getChildPath is getTarget for a name in directory.
func (s *Server) getChildPath(directory *node, name string) (string, status) {
	switch {
	case directory == nil:
		return "", nfsv4.NFS4ERR_NOFILEHANDLE
	case !directory.isDirectory:
		return "", nfsv4.NFS4ERR_NOTDIR
	case len(name) > maxNameLength:
		return "", nfsv4.NFS4ERR_NAMETOOLONG
	case name != path.Base(name) || name == "." || name == ".." || name == "/":
		return "", nfsv4.NFS4ERR_BADNAME
	}
	return path.Join(s.getTarget(directory).Path, name), statusOK
}
