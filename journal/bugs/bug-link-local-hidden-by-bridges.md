# Two laptops with container bridges did not link over a cable

- **Found by** a model tester that read the code.
- **Symptom.** Without DHCP, they never linked if their bridges had different addresses in one private subnet.
- **Cause.** Any announced address in a local subnet suppressed the link-local ones.
- **Fix.** Link-local addresses are always dialed, 50 ms after the IPv4 ones.
- **Test.** `TestLaptopsFindEachOtherOnEveryKindOfLAN/LinkLocalBesideBridges`.
- **Cost.** Further connection attempts if IPv4 takes over 50 ms.

A model tester of recorded requests then showed the same with a Wi-Fi that isolates its clients, and that a cable was left out behind six other interfaces. The six are now the first and
the last three, without those named `veth*` (`TestCableIsUsedBesideManyOtherInterfaces`).
