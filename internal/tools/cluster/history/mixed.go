package history

// BundleDocument is a bundle of the feature mixed. Its members, concatenated, are a document that must never be merged.
// The feature has it and a DisjointDocument in the project's root and in each subdirectory of PurgedDirectory.
const BundleDocument = "cut.fcpbundle"

// The ActionListVersions of the feature mixed has the keys of the features documents and purges, and keys with these prefixes.
const (
	// AuditedEntry is followed by the path of a listed file or bundle, and maps to its ref.
	AuditedEntry = "entry/"
	// AuditedContent is followed by such a path if the entry is complete, and maps to the SHA-256 of its bytes.
	AuditedContent = "content/"
	// AuditedLocal is followed by the path of a file or bundle in the peer's synced folder, and maps to the SHA-256 of its bytes.
	AuditedLocal = "local/"
	// AuditedRoot is followed by a ref of AuditedRef whose whole tree the peer stores. For a bundle, that is the tree of its manifest.
	AuditedRoot = "root/"
)
