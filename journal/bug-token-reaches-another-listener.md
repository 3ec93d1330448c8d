# Open: `curl`, `client.New` and a browser trust whoever has the API port

- **Found by** a model that read the journal and the docs.
- **Symptom.** While the peer is stopped, another user's program on that port gets the token or the session.
- **Cause.** A bearer token is sent before the server has proved anything.
- **Fix.** None. pmesh does not control `curl` or a browser, and `client.New` exists for tunnels, through which the proof of `client.Open` must fail.
- **Test.** `TestNewWithholdsTheTokenFromAnotherProgram` is expected to fail.
