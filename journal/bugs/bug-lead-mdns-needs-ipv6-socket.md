# Without IPv6, mDNS found nothing over IPv4

- **Found by:** a model tester of other testers' leads.
- **Symptom:** Two laptops without IPv6 in the kernel did not link on a new LAN.
- **Cause:** libp2p's service uses one browser for both IP versions, which fails as a whole and only logs that.
- **Fix:** zeroconf is called directly, with one browser for each version. A failed start is repeated after 30 s. The TXT records changed, so earlier releases and this one do not discover each other.
- **Test:** `TestLaptopsFindEachOtherOnEveryKindOfLAN/NoIPv6`.
