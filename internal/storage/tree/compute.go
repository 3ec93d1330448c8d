package tree

import "io"

// ComputeRoot returns the root that a write of source would have, and stores nothing.
func (c *Chunker) ComputeRoot(source io.Reader) (Root, error) {
	builder := NewBuilder(func(Root, []byte) error { return nil })
	if err := c.SplitStream(source, func(chunk []byte) error { return builder.AddChunk(ComputeChunkRoot(chunk)) }); err != nil {
		return Root{}, err
	}
	return builder.Finish()
}
