package syncthing

import (
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const folderID = "bench"

// element is a node of config.xml. Editing the generated file keeps each version's other defaults.
type element struct {
	XMLName    xml.Name
	Attributes []xml.Attr `xml:",any,attr"`
	Text       string     `xml:",chardata"`
	Children   []*element `xml:",any"`
}

// findChild returns the first descendant at the path of names, or nil. e may be nil.
func (e *element) findChild(names ...string) *element {
	if e == nil || len(names) == 0 {
		return e
	}
	for _, child := range e.Children {
		if child.XMLName.Local == names[0] {
			return child.findChild(names[1:]...)
		}
	}
	return nil
}

func (e *element) getAttribute(name string) string {
	for _, attribute := range e.Attributes {
		if attribute.Name.Local == name {
			return attribute.Value
		}
	}
	return ""
}

func (e *element) setAttribute(name, value string) {
	e.Attributes = slices.DeleteFunc(e.Attributes, func(attribute xml.Attr) bool { return attribute.Name.Local == name })
	e.Attributes = append(e.Attributes, xml.Attr{Name: xml.Name{Local: name}, Value: value})
}

// setChildren sets the text of existing children. A missing one is an error, because a version that
// has renamed a setting would otherwise run with its default, which may contact a public server.
func (e *element) setChildren(values map[string]string) error {
	for name, value := range values {
		child := e.findChild(name)
		if child == nil {
			return fmt.Errorf("config.xml of this Syncthing version has no setting %q", name)
		}
		child.Text = value
	}
	return nil
}

// cloneTree returns a deep copy without indentation.
func (e *element) cloneTree() *element {
	clone := &element{XMLName: e.XMLName, Attributes: slices.Clone(e.Attributes), Text: strings.TrimSpace(e.Text)}
	for _, child := range e.Children {
		clone.Children = append(clone.Children, child.cloneTree())
	}
	return clone
}

// parseConfig parses the output of "syncthing generate".
func parseConfig(data []byte) (*element, error) {
	var config element
	if err := xml.Unmarshal(data, &config); err != nil {
		return nil, fmt.Errorf("parse config.xml: %w", err)
	}
	for _, path := range []string{"device", "defaults/folder", "defaults/device"} {
		if config.findChild(strings.Split(path, "/")...) == nil {
			return nil, fmt.Errorf("config.xml has no element %q", path)
		}
	}
	return &config, nil
}

// encodeConfig returns the tuned profile, in which the device contacts nothing but its neighbors.
// The file system watcher, which delays a change by 10 s, is replaced by scan requests. Fsync stays on.
func (d *device) encodeConfig() ([]byte, error) {
	config := d.generatedConfig.cloneTree()
	folder := config.findChild("defaults", "folder").cloneTree()
	folder.setAttribute("id", folderID)
	folder.setAttribute("path", d.root)
	folder.setAttribute("fsWatcherEnabled", "false")
	if delay := folder.findChild("pullerDelayS"); delay != nil { // Version 1 has no such delay.
		delay.Text = "0"
	}
	config.Children = append(config.Children, folder)
	err := errors.Join(
		config.findChild("options").setChildren(map[string]string{
			"listenAddress": d.formatAddress(), "globalAnnounceEnabled": "false", "localAnnounceEnabled": "false",
			"announceLANAddresses": "false", "relaysEnabled": "false", "natEnabled": "false", "stunKeepaliveStartS": "0",
			"urAccepted": "-1", "crashReportingEnabled": "false", "autoUpgradeIntervalH": "0", "startBrowser": "false",
			"setLowPriority": "false", "progressUpdateIntervalS": "-1",
		}),
		config.findChild("gui").setChildren(map[string]string{"address": d.endpoint.API.String(), "apikey": d.apiKey}),
		folder.setChildren(map[string]string{
			"caseSensitiveFS": "true", "scanProgressIntervalS": "-1", "copiers": "16", "hashers": "4",
			"pullerMaxPendingKiB": "131072", "maxConcurrentWrites": "16",
		}),
	)
	if d.hasSlowUplink {
		// Progress updates let neighbors fetch the blocks of unfinished files, and few pending bytes keep queues short.
		err = errors.Join(err,
			config.findChild("options").setChildren(map[string]string{"progressUpdateIntervalS": "1"}),
			folder.setChildren(map[string]string{"order": "smallestFirst", "pullerMaxPendingKiB": "16384"}))
	}
	for _, neighbor := range d.neighbors {
		remote := config.findChild("defaults", "device").cloneTree()
		remote.setAttribute("id", neighbor.id)
		err = errors.Join(err, remote.setChildren(map[string]string{"address": neighbor.formatAddress()}))
		if connectionCount := remote.findChild("numConnections"); connectionCount != nil && d.hasSlowUplink {
			connectionCount.Text = "1" // With several, 2.0.15 sometimes never sends its index over a delayed path.
		}
		share := &element{XMLName: remote.XMLName}
		share.setAttribute("id", neighbor.id)
		config.Children, folder.Children = append(config.Children, remote), append(folder.Children, share)
	}
	if err != nil {
		return nil, err
	}
	return xml.Marshal(config)
}

func (d *device) formatAddress() string { return "tcp://" + d.endpoint.Listen.String() }
