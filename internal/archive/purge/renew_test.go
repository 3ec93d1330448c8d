package purge_test

import (
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDeviceStatesItsDeletionsUnderANewKey(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	d := devices[1]
	devices[0].WriteFile("film/secret", generateClip(1))
	id, err := blob.ParseRef(devices[0].purgePath("film/secret").ID)
	testutil.RequireNoError(t, err)
	syncAll(devices...)
	finishPurge(id.String(), d)
	d.Stop()
	_, err = peer.RenewIdentity(d.Node.Options.Directory, "renewed")
	testutil.RequireNoError(t, err)
	d.restart()
	testutil.WaitUntil(t, func() error {
		return devices[0].Node.Fold().Read(mesh.project, func(view *fold.View) error {
			if !view.ListPurgeDeleters(id)[d.Node.DeviceID()] {
				return errors.New("the new key has stated no deletion")
			}
			return nil
		})
	})
}
