# An IPv6-only server was unreachable for IPv4 laptops

- **Found by:** a model tester of membership and networking.
- **Symptom:** A laptop behind NAT stayed `catching_up`, although a member had both IP versions.
- **Cause:** A successful IPv6 dial-back removed the relays of a device without IPv4.
- **Fix:** A device keeps its relays unless it accepts IPv4 connections. That costs it two links.
- **Test:** `TestServerWithOnlyIPv6KeepsARelayForDevicesWithOnlyIPv4`.
