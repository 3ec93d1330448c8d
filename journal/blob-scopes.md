# Scopes of blobs, and storage format 4

## Problem

A private project needs blobs that no other project can reach. With one table of refs, a member who has learned a private ref can name it in an
open project. Every keeper of both then reports that version complete, confirms it and serves it. Claims leak in the same way, because a claim
serves as content with the same bytes. Existing stores have up to 70 million locations, which an upgrade must not rewrite.

## Options

None was built but the last, so the costs of the others are estimates.

| Option | Why not |
| --- | --- |
| One store for each private project | Decisions and claims need one order, and each store has its own index, cache and fsyncs. |
| Packs of their own for each scope | Claims must stay in the one sequence of small packs, so a small file would lose its single fsync with its claim. Each scope would also keep packs open. |
| A keyed ref, `H(scope, ref)`, in the existing header and table | Project ids are public, so anyone who knows the ref can compute the key and name that. Each lookup would need a flag check that is easy to forget, and a scan could not list refs. |
| The scope as a suffix of the payload | No checksum covers it, so a flipped bit would silently move a blob to another scope at a rebuild. |
| **The scope in the record header and in the location key** | Headers have two lengths, 52 and 68 bytes. |

## Choice

The open scope keeps its header and its table, so the migration writes only the `format` file and the manifest. A scoped record costs 16 bytes in its pack and
in its key. `Store.InScope` returns a view of the same type, so a `content.Manager` or any other caller works in a scope without a change.

The reads that follow adjacent records without a lookup (`ReadRun`, `AppendNextPayload`) compare the scope in the header too. Without that, a private chunk
that lies after an open one would be served to whoever asks for the two in a row.

Kinds now have seven bits. No release wrote a kind above 2.

## From projects to scopes

`Store.ForProject` is the one function from a project to its scopes. It asks the catalog at each call, so no reader or writer holds a stale answer.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What happens to the blobs of a project that turns private? | Copying them to its scope rewrites terabytes, to hide what was already everyone's. | It reads its own scope and then the open one. |
| Does a project that was created private read the open scope too? | That is simpler, but its guests could name open refs, and a planted open blob that outlives its purge would confirm a guess. | No. A project that turned private keeps that weakness. |
| Where does a project write once it is open again? | In the open scope: the result would depend on the order in which a device learns of the changes. | Still in its own. So a project's scopes only grow, and no mark of completeness becomes false. |
| When does a request get its scope? | At its submission: a claim could be queued once for each scope, and be indexed twice. | When its group starts. |
| Which projects keep an open blob? | Those whose scopes include the open one, by the catalog. A lost catalog claim would then let a blob go. | Those that refer to it and lack it in their own scope. |

The catalog used to be loaded after the replay. It is now loaded before, and follows the replay, because the replay decides which versions are complete.

The sweep of unclaimed blobs marks all projects in one set. So an orphan stays while another scope has a live blob with its ref. Evictions and purges mark only the projects that share a scope.
`Stats`, free space and the timing of fsyncs are common to all scopes.
