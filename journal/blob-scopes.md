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

## Next

The peer writes only the open scope so far. Private projects need:

- a scope for each such project, for example the first 16 bytes of its id, on its content and on its claims (`Record.Scope` lets one request mix projects);
- a `content.Manager` for each scope. Completeness marks and reference counts are keyed by ref alone, and would confirm across scopes;
- a collection over `ListScopes`, since `ScanContent` and `DropBlobs` see one scope, and a repair that uses `Damage.Scope`;
- a rule for a project that becomes private. Its earlier blobs are in the open scope, and the store never falls back from one scope to another.

`Stats`, free space and the timing of fsyncs are shared by all scopes.
