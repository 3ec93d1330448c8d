# Open: `curl` and a browser trust whoever has the API port

- **Found by** a model that read the journal and the docs.
- **Symptom.** While the peer is stopped, another user's program on that port gets the token or the session.
- **Cause.** A bearer token is sent before the server has proved anything.
- **Fix for `client.New`.** It requires the proof on each connection. The server reports the addresses that it saw, so a tunnel still works, and a stopped peer gives no proof.
  `TestNewWithholdsTheTokenFromAnotherProgram` shows it.
- **Cost.** One round trip for each connection. A wrong token gives `ErrUnverifiedPeer`, and so does a peer of 0.1.0, which has no proof.
- **Open.** pmesh does not control `curl`. A program that forwards to a running peer cannot be told from a tunnel. A page from the same port can read
  the browser's storage; ending all sessions at each start would make that harmless, but would end the documented bookmarks, and was not attempted.
- **Test.** `TestSessionThatLeaksWhileThePeerIsStoppedIsInvalid` is expected to fail.
