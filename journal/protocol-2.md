# Protocol 2, and a certificate without a clock

## Telling an old peer why it is refused

The version was the last component of each stream's protocol id. A dialer negotiates that id together with its first write, so an old
listener answers "na", reads the hello as another proposal and resets the stream. A reset may discard the unread "na", and the reason with it.
That comes from reading the code; it was not tried. Negotiating first would cost every link a round trip.

The version is therefore an ALPN value, which costs nothing and is known when TLS ends. An old dialer still gets a stream, whose only
content is a refusal in the unchanged result encoding. The listener also records the old device, because its own dial to a laptop behind NAT
only times out. With the released binary, `peers` and `join` named the reason in both directions.

The hello and the record keep their fixed part and end in Protocol Buffers fields. A record of version 1 is then a record without fields, and
its signature stays valid, so the old `addresses` file needs no migration.

## M7: a wrong clock gave "bad certificate"

libp2p's certificate starts one hour before its creation, and its verifier reads `time.Now`. `PMESH_CLOCK_OFFSET_MS` cannot reach that call.
The validity protects nothing, since the device key is the identity. libp2p's transport has no option for it, but its `Identity` takes a
template, so pmesh runs the handshake itself, with libp2p's verification and a certificate for the years 1 to 9999. The test runs one side of
a real handshake in a `synctest` bubble, which shifts the `time.Now` that TLS reads.

| Fault | Test | On 60c0230 |
| --- | --- | --- |
| M7 | `TestHandshakeSucceedsAtAnyClockOffset` | Fails |
| Protocol 1 is refused | `TestDialerOfProtocol1IsToldToUpgrade`, `TestListenerOfProtocol1IsRefused` | Not applicable |
