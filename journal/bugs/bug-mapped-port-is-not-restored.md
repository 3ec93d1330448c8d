# The only reachable member lost its mapped port

- **Found by** a model tester of recorded requests, with mock routers. No real router was tried.
- **Symptom.** After a new LAN address, the mesh stayed separated for good. After a restart of the router it did for 102 s. A `public_address` name never worked behind UPnP.
- **Cause.** The old address still leased the port, and the substitute replaced the saved one. A mapping was renewed every 2 minutes, and after failures every 30. The port of `public_address` was never requested.
- **Fix.** Each renewal requests the known port again: that of `public_address`, or else the saved one. A substitute is saved only after ten minutes, with a link outside the LAN.
  Leases last 60 s and are renewed every 20 s, and a device that has ever had a mapping retries as often.
- **Tests.** netlab/port_mapping_test.go, `TestUPnPMovesToARequestedPortOnceItIsFree`.
- **Cost.** Two requests to the router every 20 s, or a search for one. A router that grants only permanent leases keeps the old port occupied.
