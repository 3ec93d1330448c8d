package nfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"os/exec"
	"slices"
	"unsafe"

	darwin "github.com/buildbarn/go-xdr/pkg/protocols/darwin_nfs_sys_prot"
	"golang.org/x/sys/unix"
)

// SourcePrefix precedes the path of the socket in the table of mounts.
const SourcePrefix = "pmesh:"

// Mount mounts the server on the Unix socket socketPath, which needs macOS 13.3. mount_nfs has no option for such a socket.
func Mount(socketPath, mountPoint string) error {
	// mount_nfs loads the kernel's NFS client before it refuses these arguments.
	_ = exec.Command("/sbin/mount_nfs", "0.0.0.0:/", "/").Run()
	arguments, err := encodeMountArguments(socketPath)
	if err != nil {
		return err
	}
	return unix.Mount("nfs", mountPoint, unix.MNT_NOSUID|unix.MNT_NODEV, unsafe.Pointer(&arguments[0]))
}

func encodeMountArguments(socketPath string) ([]byte, error) {
	// The server makes no callbacks, which a Unix socket could not carry. It stores names in Unicode form NFC.
	flagBits := newBitmap(darwin.NFS_MFLAG_INTR, darwin.NFS_MFLAG_NOCALLBACK, darwin.NFS_MFLAG_NFC)
	flags := darwin.NfsFlagSet{Mask: flagBits, Value: flagBits}
	locations := darwin.NfsFsLocations{NfslLocation: []darwin.NfsFsLocation{{NfslServer: []darwin.NfsFsServer{{NfssName: "pmesh", NfssAddress: []string{socketPath}}}}}}
	var encodedFlags, encodedLocations, output bytes.Buffer
	_, flagsErr := flags.WriteTo(&encodedFlags)
	_, locationsErr := locations.WriteTo(&encodedLocations)
	oneSecond := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, 1), 0)
	values := map[int][]byte{
		darwin.NFS_MATTR_FLAGS:       encodedFlags.Bytes(),
		darwin.NFS_MATTR_NFS_VERSION: binary.BigEndian.AppendUint32(nil, 4), darwin.NFS_MATTR_NFS_MINOR_VERSION: binary.BigEndian.AppendUint32(nil, 0),
		darwin.NFS_MATTR_ATTRCACHE_REG_MIN: oneSecond, darwin.NFS_MATTR_ATTRCACHE_REG_MAX: oneSecond,
		darwin.NFS_MATTR_ATTRCACHE_DIR_MIN: oneSecond, darwin.NFS_MATTR_ATTRCACHE_DIR_MAX: oneSecond,
		darwin.NFS_MATTR_SOCKET_TYPE:    appendOpaque(nil, []byte("ticotsord")), // That is a Unix stream socket.
		darwin.NFS_MATTR_FS_LOCATIONS:   encodedLocations.Bytes(),
		darwin.NFS_MATTR_MNTFROM:        appendOpaque(nil, []byte(SourcePrefix+socketPath)),
		darwin.NFS_MATTR_LOCAL_NFS_PORT: appendOpaque(nil, []byte(socketPath)),
	}
	arguments := darwin.NfsMountArgs{ArgsVersion: darwin.NFS_ARGSVERSION_XDR, XdrArgsVersion: darwin.NFS_XDRARGS_VERSION_0}
	attributes := &arguments.NfsMountAttrs
	attributes.Attrmask = newBitmap(slices.Collect(maps.Keys(values))...)
	for _, bit := range listBits(attributes.Attrmask) {
		attributes.AttrVals = append(attributes.AttrVals, values[bit]...)
	}
	arguments.ArgsLength = uint32(arguments.GetEncodedSizeBytes())
	_, err := arguments.WriteTo(&output)
	return output.Bytes(), errors.Join(flagsErr, locationsErr, err)
}
