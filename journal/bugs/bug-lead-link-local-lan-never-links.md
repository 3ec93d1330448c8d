# Laptops with only IPv6 link-local addresses did not link

- **Found by:** a model tester of other testers' leads.
- **Symptom:** On a switch without DHCP nothing arrived in 95 s.
- **Cause:** Addresses that need a zone were neither announced nor dialed.
- **Fix:** mDNS announces them. A device dials them on each of its first six interfaces if the other has no address in a common subnet. They stay out of the address record, where each new container would cause a new record. For that reason `connect`, whose address is published, still refuses a zone. The first attempt failed because libp2p found no transport for an address with a zone.
- **Test:** `TestLaptopsFindEachOtherOnEveryKindOfLAN/LinkLocal`.
