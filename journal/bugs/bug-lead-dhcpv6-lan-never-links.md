# Laptops did not link on a LAN with DHCPv6

- **Found by:** a model tester of other testers' leads.
- **Symptom:** With /128 addresses nothing arrived in 95 s.
- **Cause:** The LAN was the subnets of the own addresses, so every mDNS result was outside it.
- **Fix:** A /128 address stands for its /64. Reading the on-link routes would be exact, but needs code for each system. The cost: rented servers in one /64 count as a LAN, where no rate limit applies. An IPv4 lease with a /32 mask still has no LAN.
- **Test:** `TestLaptopsFindEachOtherOnEveryKindOfLAN/DHCPv6`.
