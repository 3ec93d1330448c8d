# Limits of the clients that stay

A model reviewed these by reasoning. No fix was attempted.

| Limit | Why it stays |
| --- | --- |
| A merge brings back a change that one of its two authors undid | The other author's change stands and has not seen the undo, so dropping it would lose an edit. Only a conflict copy could report it. That needs every intermediate version, which followers lack and prunes remove, so devices would compute different merges. |
| A merge combines edits whose meanings contradict | Equal changes of lines can be compatible or not. Both inputs stay in the history. |
| Claims arrive in any order, and concurrent moves can nest entries below 256 components | Each listing is the fold of the claims that have arrived, and peers converge. No device can refuse a move that it has not seen. `conflicts` reports the depth, and one move restores the paths. |
| `partial=true` pads with zeros, and `get` without `--sync` does not fsync | The caller asks for the first, and a tar header that was sent fixes the size. The second is what `cp` does, and the store keeps the file. |
| The page uploads no symlinks or executable bits, and judges only the chosen files | A browser gives a page nothing else. The verdict states what it covers. |
