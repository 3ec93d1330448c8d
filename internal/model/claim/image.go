package claim

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// FileContent names the versions of the file Permanode whose tree has the root Ref.
type FileContent struct{ Permanode, Ref blob.Ref }

// AppendImageSource appends to an encoded Content, the image of a SQLite database, the field that names a stored file
// that it was made from: the database or a sidecar file. Like that of MarkMerged, the field is no part of Content.
func AppendImageSource(value []byte, source FileContent) []byte {
	field := slices.Concat(source.Permanode[:], source.Ref[:])
	return protowire.AppendBytes(protowire.AppendTag(value, fieldImageSource, protowire.BytesType), field)
}

// ListImageSources returns the arguments of AppendImageSource.
func ListImageSources(value []byte) (sources []FileContent) {
	for _, later, _ := splitFields(value); len(later) > 0; {
		number, wireType, length := protowire.ConsumeField(later)
		if number == fieldImageSource && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(later)
			if field, _ := protowire.ConsumeBytes(later[tagLength:]); len(field) == 2*blob.RefSize {
				sources = append(sources, FileContent{Permanode: blob.Ref(field[:blob.RefSize]), Ref: blob.Ref(field[blob.RefSize:])})
			}
		}
		later = later[length:]
	}
	return sources
}
