package history

// The files of the feature documents. No two edits of DisjointDocument change the same row.
const (
	DisjointDocument  = "script.txt"
	ContendedDocument = "shots.csv"
)

// The requests on a document. Files maps each of its rows that an edit has changed to the value, also in an ActionDiscard.
//
// The ActionListVersions of this feature maps PATH/listed/CLAIM to the ref of each listed version, and PATH/saved/CLAIM to
// the SHA-256 of each version in the history that is no merge, or to "" if it cannot be read. It also has a key
// PATH/file/PERMANODE for each listed version.
const (
	// ActionEditDocument saves a version in which one row has the unique value Ref instead of ReplacedRef.
	ActionEditDocument ActionKind = "edit_document"
	// ActionReadDocument reads the listed version Ref.
	ActionReadDocument ActionKind = "read_document"
)
