package fetch

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Stats counts the content of replies since start, duplicates included.
type Stats struct {
	ReceivedBlobs, ReceivedBytes, SentBytes int64
}

// Stats returns the counters.
func (f *Fetcher) Stats() Stats {
	return Stats{ReceivedBlobs: f.receivedBlobCount.Load(), ReceivedBytes: f.receivedBytes.Load(), SentBytes: f.sentBytes.Load()}
}

// Transfer describes an unfinished download.
type Transfer struct {
	Project claim.ProjectID
	Root    tree.Root
	// ReceivedBytes counts the content received for it since start.
	ReceivedBytes int64
	// Sources lists the connected devices that hold some of the tree.
	Sources []claim.DeviceID
}

// ListTransfers returns the unfinished downloads that are tracked in memory, in no order.
func (f *Fetcher) ListTransfers() []Transfer {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var transfers []Transfer
	for key, download := range f.downloads {
		transfer := Transfer{Project: key.project, Root: key.root, ReceivedBytes: download.receivedBytes}
		for _, holder := range download.holders {
			if holder.hasRoot {
				transfer.Sources = append(transfer.Sources, holder.source.link.Remote())
			}
		}
		if len(download.parents) == 0 {
			transfers = append(transfers, transfer)
		}
	}
	return transfers
}

// IsDiskFull reports whether a download waits for free space.
func (f *Fetcher) IsDiskFull() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.mayBeDiskFull {
		return false
	}
	for _, download := range f.downloads {
		if download.isDiskFull {
			return true
		}
	}
	f.mayBeDiskFull = false
	return false
}
