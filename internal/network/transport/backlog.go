package transport

import "time"

// backlogSample holds the counters of the control class at the last sweep.
type backlogSample struct {
	receivedBytes, ackedBytes, enqueuedBytes int64
	// overdueBytes is enqueuedBytes of the sweep before. A link without a backlog has acknowledged them by the next sweep.
	overdueBytes int64
}

// LastBacklogProgress returns when the control class last advanced, in either direction, through a message or a
// queue that takes long to transfer, or when the link opened. A request or its answer may wait in that backlog, so
// a timeout counts from this time. Short messages that pass at once do not change it. Its resolution is one sweep.
func (l *Link) LastBacklogProgress() time.Time {
	return l.openTime.Add(time.Duration(l.lastBacklogProgress.Load()))
}

// sampleBacklog updates LastBacklogProgress. Only the sweeper calls it.
func (l *Link) sampleBacklog() {
	previous, sender, receiver := l.liveness.backlog, &l.control, &l.controlReceiver
	current := backlogSample{receivedBytes: receiver.receivedBytes.Load(), overdueBytes: previous.enqueuedBytes}
	sender.mutex.Lock()
	current.ackedBytes, current.enqueuedBytes = sender.ackedBytes, sender.enqueuedBytes
	sender.mutex.Unlock()
	l.liveness.backlog = current
	isReceiving := current.receivedBytes > previous.receivedBytes && receiver.partialBytes.Load() > 0
	isSending := current.ackedBytes > previous.ackedBytes && current.ackedBytes < previous.overdueBytes
	if isReceiving || isSending {
		l.lastBacklogProgress.Store(int64(time.Since(l.openTime)))
	}
}
