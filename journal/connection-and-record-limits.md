# Limits that strangers and forgers cannot turn against members

The old limits refused whatever came last: 1,024 pending handshakes, and 16,384 address records. Whoever filled them first excluded everyone else.

## Connections (M10, K25)

The count began at TLS, so idle connections were not counted at all. libp2p's resource manager counts at accept, but it refuses the newest
connection and limits each address, which would refuse an office behind one NAT and a test cluster on loopback. It was not tried.
The table instead accepts every connection and closes one of the source that holds the most.

A count alone is not enough: 512 connections may each hold a 512 KiB hello, and yamux allocates the size that a frame states before it reads it.
So the table also charges received and expected bytes against 24 MiB. The same listener retries after an accept error.

One run each, on loopback, against a `pmesh serve` with `ulimit -n 1024`. The edit is a `put` there until `cat` shows it on another member, while the connections are held.

| Input | Sent in | Descriptors | Peak RSS | Edit |
| --- | --- | --- | --- | --- |
| 2,500 idle connections | 0.23 s | 537 | 53 MB | 43 ms |
| 2,500 stalled in TLS | 0.34 s | 536 | 65 MB | 36 ms |
| 1,024 stalled after 500 KiB of a hello | 0.88 s | 72 | 173 MB | 60 ms |

## Address records (M12)

Checking signatures on arrival does not help, since anyone can sign with new keys. Dropping all non-members' records breaks three cases: a record
that overtakes its admission, a device that lost its catalog, and a mesh in which a thief revoked everyone. So non-members' records stay in two
bounded pools, and are not passed on, because eviction together with forwarding could circulate them forever.

16,384 forged records of unknown devices take 41 ms. As many that compete with a member's record take 1.3 s of signature checks, on the sender's
own link, and the book is locked for one record at a time. Both ends together peaked at 33 MB. The first version still passed on a record that
was queued just before its device's revocation, which the test caught.

| Fault | Test | On 60c0230 |
| --- | --- | --- |
| M10 | `TestStalledConnectionsAreBoundedAndBlockNoMember` | Fails |
| K25 | `TestListeningContinuesAfterAcceptErrors` | Fails, with libp2p's own listener |
| M12, forged | `TestForgedRecordsDisplaceNoDeviceAndAreNotPassedOn` | Fails |
| M12, revoked | `TestRecordsOfRevokedDevicesAreBounded` | Not run: it needs the new API |
