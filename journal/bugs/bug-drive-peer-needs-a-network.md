# Without a network, a laptop and its drive's peer never linked

- **Found by** a model tester of recorded requests.
- **Symptom.** On a set without Wi-Fi, the drive got no copy until someone ran `connect`.
- **Cause.** Each had only the other's record from the last network, and mDNS has no interface to use.
- **Fix.** A device without an interface address also dials 127.0.0.1, at the other's listening port if that is not its own. TLS checks the identity.
- **Test.** `TestPeersOfOneMachineLinkWithoutANetwork`.
- **Cost.** One local connection attempt for each such dial. With `mdns = false` on a new network, `connect` is still needed.
