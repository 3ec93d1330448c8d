# Rewriting an invalid ignore file published what it was meant to ignore

The rules of a closed file apply while a program rewrites it, but an invalid file has none, only an error that holds all publications. Truncating it ended that error, and the empty
file ignored nothing. `TestIgnoreFileInAnotherEncodingPublishesNothing` failed once under load. The error now lasts until the writer has closed the file.
