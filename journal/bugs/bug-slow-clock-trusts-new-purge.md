# A purge that arrived while the clock was behind survived `recover`

- **Found by** a model tester of the operator's tools, as a lead.
- **Symptom:** A purge of a minute ago counted as older than one delay.
- **Cause:** `ListTrustedPurges` relied on the local date of arrival alone.
- **Fix:** The purge's own date must also precede the theft, and be one delay old unless the local delay has ended.
- **Test:** `TestPurgeThatArrivedWhileTheClockWasBehindIsNotTrusted`.
- **Cost:** An old purge whose author's clock was ahead can be canceled. A backdated purge that meets a slow clock still counts as old.
