package mhl

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strings"
)

const (
	// DirectoryName is the directory, in the root of a history's scope, that holds its files.
	DirectoryName = "ascmhl"
	// ChainPath is the path of the chain file, relative to the scope.
	ChainPath = DirectoryName + "/ascmhl_chain.xml"
)

// Generation is an entry of a chain. Its Path is relative to DirectoryName.
type Generation struct {
	Number int `xml:"sequencenr,attr"`
	Reference
}

// Chain lists the manifests of a history, oldest first.
type Chain []Generation

type chainDocument struct {
	XMLName     xml.Name `xml:"urn:ASC:MHL:DIRECTORY:v2.0 ascmhldirectory"`
	Generations Chain    `xml:"hashlist"`
}

// ParseChain parses a chain file.
func ParseChain(data []byte) (Chain, error) {
	document, err := decodeXML[chainDocument](data)
	for index := range document.Generations {
		generation := &document.Generations[index]
		generation.Number = cmp.Or(generation.Number, index+1)
		generation.Path, generation.C4 = normalizePath(generation.Path), strings.TrimSpace(generation.C4)
	}
	slices.SortStableFunc(document.Generations, func(left, right Generation) int { return cmp.Compare(left.Number, right.Number) })
	return document.Generations, err
}

// Encode returns the chain file.
func (c Chain) Encode() ([]byte, error) { return encodeXML(chainDocument{Generations: c}) }

// HasPrefix reports whether c starts with all generations of prefix.
func (c Chain) HasPrefix(prefix Chain) bool {
	return len(c) >= len(prefix) && slices.Equal(c[:len(prefix)], prefix)
}

func (c Chain) getNextNumber() int {
	if len(c) == 0 {
		return 1
	}
	return c[len(c)-1].Number + 1
}
