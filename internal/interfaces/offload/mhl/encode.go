package mhl

import (
	"encoding/xml"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// Creator describes the process that writes a manifest.
type Creator struct {
	StartTime                       time.Time
	Hostname, ToolName, ToolVersion string
}

// encodedDocument has the element order of the ASC MHL schema, which forbids empty containers.
type encodedDocument struct {
	XMLName        xml.Name           `xml:"urn:ASC:MHL:v2.0 hashlist"`
	Version        string             `xml:"version,attr"`
	CreationDate   string             `xml:"creatorinfo>creationdate"`
	Hostname       string             `xml:"creatorinfo>hostname"`
	Tool           toolElement        `xml:"creatorinfo>tool"`
	Process        string             `xml:"processinfo>process"`
	Root           *directoryElement  `xml:"processinfo>roothash"`
	IgnorePatterns []string           `xml:"processinfo>ignore>pattern"`
	Hashes         *hashesElement     `xml:"hashes"`
	References     *referencesElement `xml:"references"`
}

type toolElement struct {
	Version string `xml:"version,attr"`
	Name    string `xml:",chardata"`
}

type hashesElement struct {
	Files       []hashElement      `xml:"hash"`
	Directories []directoryElement `xml:"directoryhash"`
}

type referencesElement struct {
	References []Reference `xml:"hashlistreference"`
}

// IsEncodablePath reports whether XML 1.0 can represent every character of filePath.
func IsEncodablePath(filePath string) bool {
	return utf8.ValidString(filePath) && !strings.ContainsFunc(filePath, func(character rune) bool {
		return (character < ' ' && !strings.ContainsRune("\t\n\r", character)) || character == 0xfffe || character == 0xffff
	})
}

func formatDate(date time.Time) string { return date.UTC().Format("2006-01-02T15:04:05-07:00") }

func encodeXML[Document any](document Document) ([]byte, error) {
	data, err := xml.MarshalIndent(document, "", "  ")
	return slices.Concat([]byte(xml.Header), data, []byte("\n")), err
}

func (m Manifest) encode(creator Creator) ([]byte, error) {
	document := encodedDocument{
		Version: "2.0", CreationDate: formatDate(creator.StartTime), Hostname: creator.Hostname,
		Tool: toolElement{Name: creator.ToolName, Version: creator.ToolVersion}, Process: "transfer", IgnorePatterns: m.IgnorePatterns,
	}
	if len(m.Root.Content) > 0 {
		document.Root = new(m.Root.buildElement())
	}
	if len(m.Records)+len(m.Directories) > 0 {
		document.Hashes = &hashesElement{}
	}
	for _, record := range m.Directories {
		document.Hashes.Directories = append(document.Hashes.Directories, record.buildElement())
	}
	for _, record := range m.Records {
		document.Hashes.Files = append(document.Hashes.Files, record.buildElement())
	}
	if len(m.References) > 0 {
		document.References = &referencesElement{m.References}
	}
	return encodeXML(document)
}

func (r Record) buildElement() hashElement {
	return hashElement{
		Path: pathElement{Text: r.Path, Size: r.Size, ModTime: formatDate(r.ModTime)}, Digests: r.Digests.buildElements(r.Action), PreviousPath: r.previousPath,
	}
}

func (r DirectoryRecord) buildElement() directoryElement {
	element := directoryElement{
		Content: digestListElement{r.Content.buildElements("")}, Structure: digestListElement{r.Structure.buildElements("")}, PreviousPath: r.previousPath,
	}
	if r.Path != "" {
		element.Path = &pathElement{Text: r.Path, ModTime: formatDate(r.ModTime)}
	}
	return element
}

func (d Digests) buildElements(action Action) (elements []digestElement) {
	for _, format := range slices.Sorted(maps.Keys(d)) { // The schema's order is alphabetical.
		if format != XXH32 {
			elements = append(elements, digestElement{XMLName: xml.Name{Local: string(format)}, Action: action, Text: d[format]})
		}
	}
	return elements
}
