# Open: `curl` and a browser trust whoever has the API port

- **Found by** a model that read the journal and the docs.
- **Symptom.** While the peer is stopped, another user's program on that port gets the token or the session.
- **Cause.** A bearer token is sent before the server has proved anything.
- **Fix for `client.New`.** It requires the proof on each connection. The server reports the addresses that it saw, so a tunnel still works, and a stopped peer gives no proof.
  `TestNewWithholdsTheTokenFromAnotherProgram` shows it.
- **Cost.** One round trip for each connection. A wrong token gives `ErrUnverifiedPeer`, and so does a peer of 0.1.0, which has no proof.
- **Open.** pmesh does not control `curl`. A program that forwards to a running peer cannot be told from a tunnel.
- **Why the page has no fix.** This is by reasoning; nothing was built. A browser tells servers apart only by their origin, which here is the port. A bookmark that works after a restart
  needs a credential that a script of that origin can use, and the other program's page is such a script. Ending all sessions at each start would end the documented bookmarks and still not suffice:
  that page can stay open or install a service worker, and read the next session. A key that cannot be exported fails likewise, because the script can use it. Only a new
  origin for each run of the peer would do, which again ends the bookmarks.
- **Test.** `TestSessionThatLeaksWhileThePeerIsStoppedIsInvalid` is expected to fail.

Ending all sessions at each start was then considered and rejected, by reasoning. A sign-in is promised to last 30 days, and a page on that origin can leave a service worker or an open tab that reads the next session too.

A second model checked this reasoning, also without building anything, and agrees. `curl` sends its header before it reads a byte, so only TLS or another kind of socket could authenticate the server.
TLS needs a certificate that each user makes the browser trust. A port that a service manager keeps bound protects only an installed service, and a Unix socket serves no browser.
A new token at each start would end the leaked one, but also the documented scripts and sign-ins that outlast a restart. Each of these is a new feature or a weaker promise.
