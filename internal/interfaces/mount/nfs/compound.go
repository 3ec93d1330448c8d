package nfs

import (
	"context"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
)

// program implements nfsv4.Nfs4Program.
type program struct{ server *Server }

// compound is the state of one call.
type compound struct {
	*Server
	ctx context.Context
	// current and saved are the nodes of the two file handles, or nil.
	current, saved *node
}

func (program) NfsV4Nfsproc4Null(context.Context) error { return nil }

func (p program) NfsV4Nfsproc4Compound(ctx context.Context, arguments *nfsv4.Compound4args) (*nfsv4.Compound4res, error) {
	reply := &nfsv4.Compound4res{Tag: arguments.Tag}
	if arguments.Minorversion != 0 {
		reply.Status = nfsv4.NFS4ERR_MINOR_VERS_MISMATCH
	}
	// The protocol has no interrupts, so a request continues after its connection has failed.
	c := &compound{Server: p.server, ctx: context.WithoutCancel(ctx)}
	for index := 0; index < len(arguments.Argarray) && reply.Status == statusOK; index++ {
		var result nfsv4.NfsResop4
		result, reply.Status = c.runOperation(arguments.Argarray[index])
		reply.Resarray = append(reply.Resarray, result)
	}
	return reply, nil
}

// runOperation handles the operations that select file handles and those of clients, and passes on the others.
func (c *compound) runOperation(operation nfsv4.NfsArgop4) (nfsv4.NfsResop4, status) {
	switch operation := operation.(type) {
	case *nfsv4.NfsArgop4_OP_PUTROOTFH:
		c.current = c.root
		return &nfsv4.NfsResop4_OP_PUTROOTFH{}, statusOK
	case *nfsv4.NfsArgop4_OP_PUTFH:
		var code status
		c.current, code = c.findNode(operation.Opputfh.Object)
		return &nfsv4.NfsResop4_OP_PUTFH{Opputfh: nfsv4.Putfh4res{Status: code}}, code
	case *nfsv4.NfsArgop4_OP_SETCLIENTID:
		result := nfsv4.Setclientid4resok{Clientid: c.instanceID, SetclientidConfirm: c.getVerifier()}
		return &nfsv4.NfsResop4_OP_SETCLIENTID{Opsetclientid: &nfsv4.Setclientid4res_NFS4_OK{Resok4: result}}, statusOK
	case *nfsv4.NfsArgop4_OP_SETCLIENTID_CONFIRM:
		return &nfsv4.NfsResop4_OP_SETCLIENTID_CONFIRM{}, statusOK
	case *nfsv4.NfsArgop4_OP_RENEW:
		return &nfsv4.NfsResop4_OP_RENEW{}, statusOK
	case *nfsv4.NfsArgop4_OP_RELEASE_LOCKOWNER:
		c.releaseLockOwner(string(operation.OpreleaseLockowner.LockOwner.Owner))
		return &nfsv4.NfsResop4_OP_RELEASE_LOCKOWNER{}, statusOK
	}
	if c.current == nil {
		return refuseOperation()
	}
	switch operation.(type) {
	case *nfsv4.NfsArgop4_OP_GETFH:
		return &nfsv4.NfsResop4_OP_GETFH{Opgetfh: &nfsv4.Getfh4res_NFS4_OK{Resok4: nfsv4.Getfh4resok{Object: c.encodeHandle(c.current)}}}, statusOK
	case *nfsv4.NfsArgop4_OP_SAVEFH:
		c.saved = c.current
		return &nfsv4.NfsResop4_OP_SAVEFH{}, statusOK
	case *nfsv4.NfsArgop4_OP_RESTOREFH:
		code := nfsv4.NFS4ERR_RESTOREFH
		if c.saved != nil {
			c.current, code = c.saved, statusOK
		}
		return &nfsv4.NfsResop4_OP_RESTOREFH{Oprestorefh: nfsv4.Restorefh4res{Status: code}}, code
	}
	return c.runNodeOperation(operation)
}

// runNodeOperation handles the operations on names and attributes.
func (c *compound) runNodeOperation(operation nfsv4.NfsArgop4) (nfsv4.NfsResop4, status) {
	switch operation := operation.(type) {
	case *nfsv4.NfsArgop4_OP_ACCESS:
		result := c.checkAccess(operation.Opaccess.Access)
		return &nfsv4.NfsResop4_OP_ACCESS{Opaccess: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_GETATTR:
		result := c.getAttributes(operation.Opgetattr.AttrRequest)
		return &nfsv4.NfsResop4_OP_GETATTR{Opgetattr: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_SETATTR:
		result := c.setAttributes(operation.Opsetattr.ObjAttributes)
		return &nfsv4.NfsResop4_OP_SETATTR{Opsetattr: result}, result.Status
	case *nfsv4.NfsArgop4_OP_LOOKUP:
		code := c.lookUpChild(operation.Oplookup.Objname)
		return &nfsv4.NfsResop4_OP_LOOKUP{Oplookup: nfsv4.Lookup4res{Status: code}}, code
	case *nfsv4.NfsArgop4_OP_LOOKUPP:
		code := c.lookUpParent()
		return &nfsv4.NfsResop4_OP_LOOKUPP{Oplookupp: nfsv4.Lookupp4res{Status: code}}, code
	case *nfsv4.NfsArgop4_OP_READDIR:
		result := c.readDirectory(&operation.Opreaddir)
		return &nfsv4.NfsResop4_OP_READDIR{Opreaddir: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_READLINK:
		result := c.readSymlink()
		return &nfsv4.NfsResop4_OP_READLINK{Opreadlink: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_CREATE:
		result := c.createEntry(&operation.Opcreate)
		return &nfsv4.NfsResop4_OP_CREATE{Opcreate: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_REMOVE:
		result := c.removeEntry(operation.Opremove.Target)
		return &nfsv4.NfsResop4_OP_REMOVE{Opremove: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_RENAME:
		result := c.renameEntry(operation.Oprename.Oldname, operation.Oprename.Newname)
		return &nfsv4.NfsResop4_OP_RENAME{Oprename: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_SECINFO:
		flavors := []nfsv4.Secinfo4{&nfsv4.Secinfo4_default{Flavor: rpcv2.AUTH_SYS}}
		return &nfsv4.NfsResop4_OP_SECINFO{Opsecinfo: &nfsv4.Secinfo4res_NFS4_OK{Resok4: flavors}}, statusOK
	case *nfsv4.NfsArgop4_OP_LINK:
		return &nfsv4.NfsResop4_OP_LINK{Oplink: &nfsv4.Link4res_default{Status: nfsv4.NFS4ERR_PERM}}, nfsv4.NFS4ERR_PERM
	case *nfsv4.NfsArgop4_OP_OPENATTR:
		return &nfsv4.NfsResop4_OP_OPENATTR{Opopenattr: nfsv4.Openattr4res{Status: nfsv4.NFS4ERR_NOTSUPP}}, nfsv4.NFS4ERR_NOTSUPP
	}
	return c.runFileOperation(operation)
}

// runFileOperation handles the operations on open files.
func (c *compound) runFileOperation(operation nfsv4.NfsArgop4) (nfsv4.NfsResop4, status) {
	switch operation := operation.(type) {
	case *nfsv4.NfsArgop4_OP_OPEN:
		result := c.openFile(&operation.Opopen)
		return &nfsv4.NfsResop4_OP_OPEN{Opopen: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_OPEN_DOWNGRADE:
		result := c.downgradeOpen(&operation.OpopenDowngrade)
		return &nfsv4.NfsResop4_OP_OPEN_DOWNGRADE{OpopenDowngrade: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_CLOSE:
		return &nfsv4.NfsResop4_OP_CLOSE{Opclose: c.closeFile(operation.Opclose.OpenStateid)}, statusOK
	case *nfsv4.NfsArgop4_OP_READ:
		result := c.readFile(&operation.Opread)
		return &nfsv4.NfsResop4_OP_READ{Opread: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_WRITE:
		result := c.writeFile(&operation.Opwrite)
		return &nfsv4.NfsResop4_OP_WRITE{Opwrite: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_COMMIT:
		result := c.commitFile()
		return &nfsv4.NfsResop4_OP_COMMIT{Opcommit: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_LOCK:
		result := c.lockRange(&operation.Oplock)
		return &nfsv4.NfsResop4_OP_LOCK{Oplock: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_LOCKT:
		result := c.testLock(&operation.Oplockt)
		return &nfsv4.NfsResop4_OP_LOCKT{Oplockt: result}, result.GetStatus()
	case *nfsv4.NfsArgop4_OP_LOCKU:
		result := c.unlockRange(&operation.Oplocku)
		return &nfsv4.NfsResop4_OP_LOCKU{Oplocku: result}, result.GetStatus()
	}
	return refuseOperation()
}

// refuseOperation answers what neither kernel sends: an operation without its file handle, VERIFY, NVERIFY, PUTPUBFH,
// and those of delegations and of confirmed opens, which the server never offers.
func refuseOperation() (nfsv4.NfsResop4, status) {
	return &nfsv4.NfsResop4_OP_ILLEGAL{Opillegal: nfsv4.Illegal4res{Status: nfsv4.NFS4ERR_OP_ILLEGAL}}, nfsv4.NFS4ERR_OP_ILLEGAL
}
