package web_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestViewsWorkWith600DevicesAnd300Projects(t *testing.T) {
	server := startPeers(t, 1)[0]
	known := server.Node.Catalog()
	var names []string
	for index := range 299 {
		names = append(names, fmt.Sprint("project ", index))
	}
	_, err := server.CreateProjects(t.Context(), names...)
	testutil.RequireNoError(t, err)
	var admissions []claim.Body
	var subscriptions []*claim.Claim
	for index := range 599 {
		key := ed25519.NewKeyFromSeed(testutil.GenerateBytes(index, ed25519.SeedSize))
		admission := catalog.Admission{Device: claim.GetDeviceID(key), DeviceName: fmt.Sprint("laptop ", index), MemberName: fmt.Sprint("member ", index/4)}
		body, _, err := known.BuildAdmission(admission, time.Now())
		testutil.RequireNoError(t, err)
		signed, err := claim.Sign(known.BuildSubscriptions(names[index%290:][:6], catalog.ModeKeep, time.Now())[0], key)
		testutil.RequireNoError(t, err)
		admissions, subscriptions = append(admissions, body), append(subscriptions, signed)
	}
	_, err = server.Node.Replica().CommitLocal(t.Context(), admissions...)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, server.Node.Replica().ImportClaims(t.Context(), subscriptions))

	page := openPage(t, server)
	page.waitForResult("300", `() => document.querySelectorAll('.card-grid > li').length`)
	page.activateControls("Settings of project 100")
	page.waitForResult("151", `() => document.querySelectorAll('#view tbody tr').length`)
	page.activateControls("Devices")
	page.waitForText("#view", "400 more devices match")
	page.setValue("#view input", "laptop 598")
	page.activateControls("Check laptop 598")
	page.waitForText("dialog", "does not answer", "project 18")
	page.activateControls("Close", "Health")
	page.waitForText("#view", "project 298")
}
