package mhl

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"path"
	"strconv"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// MaxFileSize is the limit of a manifest or chain file in bytes.
const MaxFileSize = 256 << 20

type pathElement struct {
	Size    *int64 `xml:"size,attr"`
	ModTime string `xml:"lastmodificationdate,attr,omitempty"`
	Text    string `xml:",chardata"`
}

type digestElement struct {
	XMLName xml.Name
	Action  Action `xml:"action,attr,omitempty"`
	Text    string `xml:",chardata"`
}

type hashElement struct {
	Path         pathElement     `xml:"path"`
	Digests      []digestElement `xml:",any"`
	PreviousPath string          `xml:"previousPath,omitempty"`
}

type digestListElement struct {
	Digests []digestElement `xml:",any"`
}

// directoryElement has no path for the root.
type directoryElement struct {
	Path         *pathElement      `xml:"path"`
	Content      digestListElement `xml:"content"`
	Structure    digestListElement `xml:"structure"`
	PreviousPath string            `xml:"previousPath,omitempty"`
}

type legacyHashElement struct {
	File              string    `xml:"file"`
	Size              *int64    `xml:"size"`
	MD5               string    `xml:"md5"`
	SHA1              string    `xml:"sha1"`
	XXH32Decimal      string    `xml:"xxhash"`
	XXH64LittleEndian string    `xml:"xxhash64"`
	XXH64BigEndian    string    `xml:"xxhash64be"`
	SizeOnly          *struct{} `xml:"null"`
}

// parsedDocument has the elements of both formats.
type parsedDocument struct {
	XMLName        xml.Name            `xml:"hashlist"`
	Version        string              `xml:"version,attr"`
	IgnorePatterns []string            `xml:"processinfo>ignore>pattern"`
	Files          []hashElement       `xml:"hashes>hash"`
	Root           directoryElement    `xml:"processinfo>roothash"`
	Directories    []directoryElement  `xml:"hashes>directoryhash"`
	References     []Reference         `xml:"references>hashlistreference"`
	LegacyFiles    []legacyHashElement `xml:"hash"`
}

func decodeXML[Document any](data []byte) (document Document, err error) {
	decoder := xml.NewDecoder(transform.NewReader(bytes.NewReader(data), unicode.BOMOverride(transform.Nop)))
	decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToLower(label), "utf-16") { // The declaration was readable, so the input is decoded.
			return input, nil
		}
		return charset.NewReaderLabel(label, input)
	}
	err = decoder.Decode(&document)
	return document, err
}

// ParseManifest parses an ASC MHL manifest or a legacy one.
func ParseManifest(data []byte) (Manifest, error) {
	document, err := decodeXML[parsedDocument](data)
	if err != nil {
		return Manifest{}, err
	}
	if major, _, _ := strings.Cut(document.Version, "."); major != "1" && major != "2" {
		return Manifest{}, fmt.Errorf("MHL version %.20q is not 1.x or 2.x", document.Version)
	}
	manifest := Manifest{IgnorePatterns: document.IgnorePatterns, Root: document.Root.parseRecord()}
	for _, reference := range document.References {
		manifest.References = append(manifest.References, Reference{normalizePath(reference.Path), strings.TrimSpace(reference.C4)})
	}
	for _, element := range document.Files {
		record, err := element.parseRecord()
		if err != nil {
			return Manifest{}, err
		}
		manifest.Records, manifest.renames = append(manifest.Records, record), appendRename(manifest.renames, element.PreviousPath, record.Path, false)
	}
	for _, element := range document.Directories {
		if record := element.parseRecord(); record.Path != "" && record.Path != "." {
			manifest.Directories, manifest.renames = append(manifest.Directories, record), appendRename(manifest.renames, element.PreviousPath, record.Path, true)
		}
	}
	for _, element := range document.LegacyFiles {
		record, err := element.parseRecord()
		if err != nil {
			return Manifest{}, err
		}
		manifest.Records = append(manifest.Records, record)
	}
	return manifest, nil
}

func normalizePath(text string) string { return path.Clean(norm.NFC.String(text)) }

func normalizeDigest(format Format, text string) string {
	if text = strings.TrimSpace(text); format == C4 || text == "" {
		return text
	}
	return fmt.Sprintf("%0*s", 2*newHash(format).Size(), strings.ToLower(text))
}

func newMissingDigestError(filePath string) error {
	return fmt.Errorf("the record of %.200q has no hash of a known type", filePath)
}

func appendRename(renames []rename, previousPath, currentPath string, isDirectory bool) []rename {
	if previousPath == "" {
		return renames
	}
	return append(renames, rename{normalizePath(previousPath), currentPath, isDirectory})
}

func (e digestListElement) parseDigests() Digests {
	digests := Digests{}
	for _, digest := range e.Digests {
		if format := Format(digest.XMLName.Local); newHash(format) != nil {
			digests[format] = normalizeDigest(format, digest.Text)
		}
	}
	return digests
}

func (e directoryElement) parseRecord() DirectoryRecord {
	record := DirectoryRecord{Content: e.Content.parseDigests(), Structure: e.Structure.parseDigests()}
	if e.Path != nil {
		record.Path, record.spelling = normalizePath(e.Path.Text), path.Clean(e.Path.Text)
	}
	return record
}

func (e hashElement) parseRecord() (Record, error) {
	record := Record{Path: normalizePath(e.Path.Text), spelling: path.Clean(e.Path.Text), Size: e.Path.Size, Digests: digestListElement{e.Digests}.parseDigests()}
	for _, digest := range e.Digests {
		if record.Digests[Format(digest.XMLName.Local)] != "" && record.Action != ActionFailed {
			record.Action = digest.Action
		}
	}
	if len(record.Digests) == 0 {
		return record, newMissingDigestError(record.Path)
	}
	return record, nil
}

func (e legacyHashElement) parseRecord() (Record, error) {
	record := Record{
		Path: normalizePath(strings.ReplaceAll(e.File, `\`, "/")), Size: e.Size, mayBeReversed: e.XXH64BigEndian == "",
		Digests: Digests{MD5: e.MD5, SHA1: e.SHA1, XXH64: cmp.Or(e.XXH64BigEndian, e.XXH64LittleEndian)},
	}
	if text := strings.TrimSpace(e.XXH32Decimal); text != "" {
		value, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return record, fmt.Errorf("xxhash %.40q of %.200q is not a decimal 32-bit integer", text, record.Path)
		}
		record.Digests[XXH32] = strconv.FormatUint(value, 16)
	}
	for format, text := range record.Digests {
		record.Digests[format] = normalizeDigest(format, text)
	}
	if maps.DeleteFunc(record.Digests, func(_ Format, digest string) bool { return digest == "" }); len(record.Digests) == 0 && e.SizeOnly == nil {
		return record, newMissingDigestError(record.Path)
	}
	return record, nil
}
