# Two reachable devices in one home gave the others only one relay

- **Found by** a model tester of recorded requests.
- **Symptom.** An invite of a device behind NAT failed while the first of them was off.
- **Cause.** Neither can get a dial-back from outside, so both name relays, and such devices were candidates only for the first relay.
- **Fix.** They are candidates for the second too, if the link leaves the LAN.
- **Test.** `TestTwoMappedDevicesOfOneHomeAreBothRelays`.
- **Cost.** A device with one relay dials up to six such devices a minute.
