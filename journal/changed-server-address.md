# Finding a server whose address changed

When the only public server got a new IP (G9), nobody could dial it, and it could dial nobody to send its new record.

A host name in the signed record solves that. It is looked up after the known addresses failed or took 250 ms, and pmesh caches no result.
In the network lab a laptop behind NAT delivered a file 7.2 s after the change (one run).

For `pmesh connect`, the laptop could have stored the address and passed it on as an unsigned hint. That needs a second file and a second
gossip, with rules for which hint wins. Instead the laptop tells the server what it dialed, and the server signs that into its own record.
Saving, ordering and spreading then exist already, and it works when the server's `public_address` is still wrong. The hello's observed address
cannot serve for this, because after a hole punch it is a NAT mapping that nobody else can use.

## IPv6

Every existing `config.toml` contains `0.0.0.0`, so a new default would not have reached those devices. That address now includes IPv6, as it
does in Go's `net.Listen`. A laptop behind NAT may accept connections over IPv6, and would then have dropped the relays that IPv4 devices need.
So dials prefer IPv4 by 100 ms, and a dial-back over IPv6 does not count for a device whose IPv4 addresses are all private. No test covers that last rule.

| Fault | Test | On 60c0230 |
| --- | --- | --- |
| G9 | `TestLaptopFindsAServerWithAHostNameAtItsNewAddress`, `TestOneConnectGivesAllLaptopsTheServersNewAddress` | Fail |
| Only IPv6 | `TestLaptopWithOnlyIPv6JoinsAndSyncs` | Fails |
