# Health showed an old count for minutes

- **Found by** a model tester of the web page.
- **Symptom:** With stopped hosts, "2 of 2 copies" stayed for 197 s after a keeper had stopped.
- **Cause:** A region paused for four times its last load, which had waited for the hosts, and the count did not expire.
- **Fix:** Health pauses for at most 5 s, and withdraws its healthy projects once a load has taken 10 s. The copies under Activity expire likewise.
- **Test:** `TestHealthWithdrawsACountThatItCannotRepeat`, in Chromium.
- **Cost:** A slow count runs almost continuously while Health is open.
