# A truncated tar stream replaced a bundle by a part of it

- **Found by** a model tester of clients.
- **Symptom:** A stream that ended between two members was answered with 200.
- **Cause:** `archive/tar` returns `io.EOF` also without the end-of-archive marker.
- **Fix:** The end of the input before that marker is an error.
- **Test:** `TestStreamMustEndWithItsMarkerAndZeros`.
- **Cost:** A client must send the marker, as every tar program does.
