# Keeping the API token from other programs

## Problem

While the peer was stopped, the CLI sent `api.token` to whatever listened on the API port (M6). The documented `curl` command had to
keep working. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Check `peer.lock` or `api.address` before connecting | The peer can stop between the check and the connection, and a mount reconnects for days. |
| A Unix socket or named pipe in the peer directory | A second listener for each system, a short limit on the path, and no sockets on exFAT. |
| TLS with a key derived from the token | A second protocol on the port, and uploads would lose `sendfile`. |
| Sign each request instead of sending the token | The other program would still get the uploads and the recovery key, and could forge answers. |
| **The server proves the token on each connection, before the first request** | Chosen. |

The proof covers both socket addresses. With only the server's, a program could keep a connection to a peer that is shutting down,
take its port and forward the challenge. That makes it fail through a tunnel, so `client.New`, which gets an explicit address, does not
ask for it. 100 runs of `device list` took 1.28 s, and 1.38 s with the released program, so one measurement shows no cost.

A session could create its successor directly, which the page did at each load, or through a ticket. Both routes now refuse a session.

## Tests

All were seen failing on 60c0230: `TestTokenIsNotSentToAnotherProgramOnTheAPIPort`, `TestSessionCannotExtendItself` and
`TestJoinReadsInviteFromStdin`.
