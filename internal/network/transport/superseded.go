package transport

import "time"

// SendAndRelease is Send for a message to which the caller keeps no reference. SendContent supersedes it.
func (l *Link) SendAndRelease(class Class, message []byte) {
	if class == ClassControl {
		l.Send(class, message)
	} else {
		l.SendContent(message, Priority{Class: class}, nil)
	}
}

// SendUrgent is Send in ClassControl. SendContent supersedes it.
func (l *Link) SendUrgent(message []byte) { l.Send(ClassControl, message) }

// PauseBulk does nothing, because the scheduler orders the classes.
func (l *Link) PauseBulk() (resume func()) { return func() {} }

// LimitRelaying does nothing, because relayed links yield to the relay's queue.
func (l *Link) LimitRelaying(time.Duration) {}
