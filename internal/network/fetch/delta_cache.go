package fetch

import (
	"errors"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/network/delta"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Each of the cache's two generations holds this many encodings of up to maxWholeTreeSize, and this many received
// deltas of up to MaxInlineSize.
const encodingGenerationSize, receivedGenerationSize = 16, 512

// deltaKey identifies a delta by its tree and the root blob of its base.
type deltaKey struct {
	treeKey
	base blob.Ref
}

// deltaCache holds the bodies that this device has encoded or verified last.
type deltaCache struct {
	mutex     sync.Mutex
	encodings recent.Map[deltaKey, func() ([]byte, error)]
	received  recent.Map[deltaKey, []byte]
}

// getBody returns nil if encode fails. Concurrent callers share one call of it.
func (c *deltaCache) getBody(key deltaKey, encode func() ([]byte, error)) []byte {
	c.mutex.Lock()
	body, isReceived := c.received.Get(key)
	getEncoding, isEncoded := c.encodings.Get(key)
	if !isReceived && !isEncoded {
		getEncoding = sync.OnceValues(encode)
		c.encodings.Put(key, getEncoding, encodingGenerationSize)
	}
	c.mutex.Unlock()
	if isReceived {
		return body
	}
	body, err := getEncoding()
	if err != nil && !errors.Is(err, delta.ErrTooLarge) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.encodings.Delete(key) // An absent blob may arrive.
	}
	return body
}

func (c *deltaCache) putBody(key deltaKey, body []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received.Put(key, body, receivedGenerationSize)
}
