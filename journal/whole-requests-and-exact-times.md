# Whole requests and exact times

## The API ignored parts of a request (G2)

Each handler read the parameters that it knew, so a misspelled `base` or a stale `If-Match` was dropped and the write applied.

- Option: record which parameters a handler read, and refuse the rest afterwards. That is too late for a write.
- Choice: the route table declares parameters, body and preconditions, and the dispatcher refuses the rest first. A new route
  declares nothing by default, so forgetting gives a 400 in its author's first test.

Conditional headers are a `namespace.Condition`, checked under the path's lock; a put also checks before it reads the body.
Translating an ETag to a claim beforehand would have needed a retry loop and could not say "absent".

Departures from RFC 9110, all towards refusing: a mutation with `Range`, `If-Range`, `If-Modified-Since`, a malformed date, or
`If-Unmodified-Since` on a target without a date is refused, where the RFC says to ignore the header. `If-Unmodified-Since` uses the
claim's timestamp, because a writer chooses the mtime. A body of `{}` or `null` passes on a route without a body, since it says nothing.

## Printed times selected something else (G3)

`history` printed local whole seconds, which is before the version that it describes, and ambiguous for one hour a year.

- Option: let `--at` cover the whole typed second. It cannot separate two versions in one second, and it breaks a script that
  notes the time and then writes.
- Choice: print RFC 3339 with nanoseconds and the offset, as one shell word. It costs 16 columns.

Go resolves a skipped or repeated local time silently, so the parser now tries each nearby offset and refuses unless exactly one fits.
`7m` is refused up to 24, where months are plausible; `90m` stays minutes. The page's file table keeps its short times.

## Carried drives

I expected exFAT's inode numbers to trip the restore detection. They do not, because it compares only a change time. On loop-mounted
ext4 and exFAT (FUSE) images, a drive answered alone after a remount elsewhere, read-only, and as a copy of the image in another time
zone. But the FUSE driver reported whole seconds where the format stores 10 ms, so a drive carried between drivers would have looked
restored. Times that are multiples of 10 ms now match within 2 s and a zone shift. Only a unit test covers that: no second driver was at hand.

| Fault | Test | Seen to fail |
| --- | --- | --- |
| G2 | `TestMutationsCheckPreconditions`, `TestPreconditionIsCheckedAgainAfterTheUpload`, `TestReadsCheckPreconditions` | On 60c0230, without the bundle half |
| G2 | `TestEveryRouteRefusesWhatItWouldIgnore` | No: it reads the new route table |
| G3 | `TestPrintedTimesSelectWhatTheyDescribe`, `TestTimesAroundClockChangesAndAmbiguousTimes` | On 60c0230 |
