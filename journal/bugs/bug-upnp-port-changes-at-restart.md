# A server behind UPnP got another external port at each start

- **Found by** a model tester of recorded histories.
- **Symptom.** Devices that had been offline dialed the old port, and never synced again.
- **Cause.** libp2p's client requests a random port and remembers it only in memory. Each start, wake and interface change made a new client.
- **Fix.** The peer calls goupnp itself, saves the granted port in `mapped-port`, and requests it first, by NAT-PMP too.
- **Test.** `TestUPnPKeepsThePreviousPortUnlessAnotherDeviceHasIt` covers the request. `TestMappedPortStaysTheSameAcrossARestart` covers the restart, with NAT-PMP. Only the tester's script, with a mock router, covers the discovery by UPnP. No real router was tried.
- **Cost.** The port changes once more at the upgrade.
